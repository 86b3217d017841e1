package dev.tessaline.simulator.node;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;

/** Learns of changes to the nodes of a cluster at the instant at which they happen. */
public interface NodeObserver {
    /** The node exists, and has not run yet. */
    default void onNodeAdded(SimulatedNode node) {}

    /** The node has published range states, or has lost them in a crash. Its disk is still as it was. */
    default void onRangesChanged(SimulatedNode node) {}

    /** The node's disk now holds {@code record} or a later one. */
    default void onRecordStored(SimulatedNode node, KeyedValue record) {}

    /** A client or a job is about to write a report of {@code key}. */
    default void onReportRestoreStarted(Key key) {}

    /** A range deletion or a purge has become durable. */
    default void onRecordsErased(SimulatedNode node) {}

    /** {@code batch} has become durable, and the node does not know it yet. */
    default void onMetadataStored(SimulatedNode node, MetadataBatch batch) {}

    default void onProxyCrashed(SimulatedProxy proxy) {}

    /** The scenario is about to exceed the limits on damage, so earlier writes need not survive. */
    default void onDataLossAccepted() {}
}
