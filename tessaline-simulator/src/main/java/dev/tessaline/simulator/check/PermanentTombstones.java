package dev.tessaline.simulator.check;

import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/** Derives from the stores of all disks which keys may keep a tombstone. */
final class PermanentTombstones implements NodeObserver {
    /** A hidden key ends with its type, and then the 16 bytes of a hash. */
    private static final int TYPE_OFFSET_FROM_END = 17;

    private static final int DATE_KEY_TYPE = 2;
    private static final int WRITE_TIME_KEY_TYPE = 3;
    private static final int MIN_DATE_KEY_TYPE = 5;

    private final Set<Key> allowedKeys = new HashSet<>();
    private final Set<Key> reportedWriteTimeKeys = new HashSet<>();
    private final Set<Key> reportedDateKeys = new HashSet<>();

    /** The write-time keys of the keys that have had a record or a reservation ahead of true time. */
    private final Set<Key> aheadWriteTimeKeys = new HashSet<>();

    private final LongSupplier trueTimeMillis;
    private boolean clusterTimeMayBeWrong;
    private boolean datesAllowed;

    PermanentTombstones(LongSupplier trueTimeMillis) {
        this.trueTimeMillis = trueTimeMillis;
    }

    @Override
    public void onRecordStored(SimulatedNode node, KeyedValue record) {
        Key key = record.key();
        if (record.value().version().isReport()) {
            allowedKeys.add(key);
            reportedWriteTimeKeys.add(createHiddenKey(key, WRITE_TIME_KEY_TYPE));
            reportedDateKeys.add(createHiddenKey(key, DATE_KEY_TYPE));
        }
        long timestampMillis = record.value().version().timestampMicros() / 1000;
        if (timestampMillis > trueTimeMillis.getAsLong()
                && !(ReservationKeys.isReservationKey(key) && getType(key) >= DATE_KEY_TYPE)) {
            aheadWriteTimeKeys.add(createHiddenKey(key, WRITE_TIME_KEY_TYPE));
        }
    }

    /** A restore stores the date first, and may end before its report. */
    @Override
    public void onReportRestoreStarted(Key key) {
        reportedDateKeys.add(createHiddenKey(key, DATE_KEY_TYPE));
    }

    /** Any timestamp may then have seemed to be ahead. */
    void allowWrongClusterTime() {
        clusterTimeMayBeWrong = true;
    }

    void allowDates() {
        datesAllowed = true;
    }

    /** A key that has held a report may keep its tombstone, and a write time if it has been ahead of cluster time. */
    boolean isAllowed(Key key) {
        return allowedKeys.contains(key)
                || (reportedWriteTimeKeys.contains(key) && (clusterTimeMayBeWrong || aheadWriteTimeKeys.contains(key)))
                || (datesAllowed && reportedDateKeys.contains(key))
                || ((datesAllowed || clusterTimeMayBeWrong) && isMinDateKey(key));
    }

    /** A report stores its date first, and may end before its record. */
    private static boolean isMinDateKey(Key key) {
        return ReservationKeys.isReservationKey(key) && getType(key) == MIN_DATE_KEY_TYPE;
    }

    private static int getType(Key hiddenKey) {
        return hiddenKey.getBytes()[hiddenKey.getBytes().length - TYPE_OFFSET_FROM_END];
    }

    /** Returns the hidden key of {@code type} that belongs to the same client's key as {@code key}. */
    private static Key createHiddenKey(Key key, int type) {
        byte[] bytes = key.getBytes().clone();
        bytes[bytes.length - TYPE_OFFSET_FROM_END] = (byte) type;
        return Key.of(bytes);
    }
}
