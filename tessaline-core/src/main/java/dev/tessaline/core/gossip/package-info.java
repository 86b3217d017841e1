/**
 * Scuttlebutt gossip over datagrams. {@code GossipTable} holds one entry per member, {@code Gossiper} decides when and
 * with whom to compare tables, and {@code Reconciler} runs the comparison. Heartbeats are not part of the table, so a
 * quiet cluster exchanges one hash per node and second.
 */
@NullMarked
package dev.tessaline.core.gossip;

import org.jspecify.annotations.NullMarked;
