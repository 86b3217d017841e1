/**
 * Slot hints for cluster clients. {@code SlotHints} assigns each hash slot to a coordinator. On the cluster port,
 * {@code MapSubscription} and {@code Redirector} tell a client that its map is outdated. Any node can serve any slot.
 */
@NullMarked
package dev.tessaline.server.resp.slots;

import org.jspecify.annotations.NullMarked;
