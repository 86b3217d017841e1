package dev.tessaline.core.store;

/** Learns of each write that the change log reports. Storage calls it on its commit thread, so it must not block. */
@FunctionalInterface
public interface ChangeListener {
    ChangeListener NONE = (_, _, _, _) -> {};

    /**
     * Runs in log order, once the write is durable and before {@link RecordStore#getChangeCursor} passes it.
     *
     * @param fingerprint the {@link RecordHeader#computeFingerprint} of the logged record, for a restored value after
     *     {@link RecordHeader#addValueChecksum}
     * @param position identifies the write. Exactly the cursors with a higher position follow it.
     * @param cursorPosition the position of the last valid cursor that precedes the write
     */
    void onWrite(long token, long fingerprint, long position, long cursorPosition);
}
