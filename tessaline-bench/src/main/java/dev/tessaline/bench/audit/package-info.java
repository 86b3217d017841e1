/**
 * A second, independent check of the documented promises: {@code tessaline bench audit}. It shares the code that starts
 * nodes and injects faults with the fault runner, but no client, workload or checker.
 *
 * <p>{@code Traffic} sends commands through {@code RecordingClient}s, which append one {@code Call} per key to a {@code
 * Recording}. {@code AuditScenario} injects faults meanwhile. {@code Verdict} then searches each key's calls for a legal
 * order, with {@code OrderSearch} for the times of reports and expiries, and with {@code ReplyCheck} for the replies of
 * conditional commands. It repeats both on mutated copies to show that they can fail.
 */
@NullMarked
package dev.tessaline.bench.audit;

import org.jspecify.annotations.NullMarked;
