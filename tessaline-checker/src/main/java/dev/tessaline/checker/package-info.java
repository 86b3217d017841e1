/**
 * Checks what clients observe against the store's promises.
 *
 * <p>{@link dev.tessaline.checker.HistoryChecker} is the entry point: clients report each call and each reply to it,
 * and it reports {@link dev.tessaline.checker.Violation}s. {@link dev.tessaline.checker.History} and
 * {@link dev.tessaline.checker.HistoryEvent} retain the calls and replies for diagnosis, and
 * {@link dev.tessaline.checker.HistoryReplay} checks a stored record again.
 */
@NullMarked
package dev.tessaline.checker;

import org.jspecify.annotations.NullMarked;
