/**
 * Slot hints for cluster clients. {@code SlotHints} assigns each hash slot to a coordinator, and {@code RedirectPolicy} decides which connections get MOVED. Correctness depends on neither.
 */
@NullMarked
package dev.tessaline.server.resp.slots;

import org.jspecify.annotations.NullMarked;
