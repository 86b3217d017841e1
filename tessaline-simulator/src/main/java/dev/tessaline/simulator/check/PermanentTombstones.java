package dev.tessaline.simulator.check;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashSet;
import java.util.Set;

/** Derives from the stores of all disks which keys may keep a tombstone: those that have held a report. */
final class PermanentTombstones implements NodeObserver {
    private final Set<Key> allowedKeys = new HashSet<>();
    private final Set<Key> reportedKeys = new HashSet<>();

    /** A proposal can fold a report and the write that replaces it, so that no disk ever holds the report. */
    @Override
    public void onRecordStored(SimulatedNode node, KeyedValue record) {
        VersionedValue value = record.value();
        if (value.version().isReport()
                || value.getEventTimeMillis().isPresent()
                || (value.extension().history() != null && reportedKeys.contains(record.key()))) {
            allowedKeys.add(record.key());
        }
    }

    @Override
    public void onReportRestoreStarted(Key key) {
        reportedKeys.add(key);
    }

    boolean isAllowed(Key key) {
        return allowedKeys.contains(key);
    }
}
