package dev.tessaline.core.store;

import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The writes from which the record of a proposal descends. A coordinator whose store has missed its votes finds in it
 * whether another proposal has adopted that store.
 *
 * <pre>
 * countAndFlag:1 (ballot hasRequestId:1 (requestId:16 reply:varint)?)* root coveredAbove?
 * </pre>
 *
 * @param root the version of the last blind write, or {@link Version#NONE} if the key was absent
 * @param coveredAbove {@code changes} has every change above this version that its coordinator may still look for.
 *     It is the root, or the last evicted ballot.
 * @param changes the last proposals that changed the key since the root, newest first
 */
public record ChangeHistory(Version root, Version coveredAbove, List<Change> changes) {
    public static final int CAPACITY = 32;

    /** Exceeds the time for which a coordinator works on a batch. */
    private static final long RETENTION_MICROS = 10_000_000;

    /** A request id may be sent again at any time, so it stays for this many changes at least. */
    private static final int RETAINED_REQUEST_ID_COUNT = 8;

    private static final int MAX_CHANGE_BYTES = 45;

    /** Is added to the count if changes have been evicted. */
    private static final int EVICTION_FLAG = 64;

    /** A proposal that changed the key. {@code reply} is 0 without a {@code requestId}. */
    public record Change(Version ballot, @Nullable RequestId requestId, long reply) {}

    static ChangeHistory ofBlindWrite(Version version) {
        Version root = version.withoutFlags();
        return new ChangeHistory(root, root, List.of());
    }

    static ChangeHistory decode(WireReader reader, long originMicros) {
        int countAndFlag = reader.readVarInt(EVICTION_FLAG + CAPACITY);
        int count = countAndFlag % EVICTION_FLAG;
        if (count > CAPACITY) {
            throw new WireFormatException("a history has at most %d changes, got %d".formatted(CAPACITY, count));
        }
        List<Change> changes = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            Version ballot = RelativeTimes.readVersion(reader, originMicros);
            RequestId requestId = reader.readNullable(RequestId::decode);
            changes.add(new Change(ballot, requestId, requestId == null ? 0 : reader.readVarLong()));
        }
        Version root = RelativeTimes.readVersion(reader, originMicros);
        return new ChangeHistory(
                root, countAndFlag >= EVICTION_FLAG ? RelativeTimes.readVersion(reader, originMicros) : root, changes);
    }

    /** Returns the version that identifies the last change. A proposal without a change, and an expiry, keep it. */
    public Version getRevision() {
        return changes.isEmpty() ? root : changes.getFirst().ballot;
    }

    /**
     * Adds {@code change}, and drops the changes that nobody needs any more.
     *
     * @param isOwnBallot true only for ballots of the coordinator of {@code change}. Nobody else looks for those without a
     *     request id, and it runs one batch per key. So a key with many changes has one entry per coordinator.
     */
    public ChangeHistory withChange(Change change, Predicate<Version> isOwnBallot) {
        List<Change> updated = new ArrayList<>(changes);
        updated.removeIf(earlier -> earlier.requestId == null && isOwnBallot.test(earlier.ballot));
        updated.addFirst(change);
        Version covered = coveredAbove;
        while (updated.size() > CAPACITY || isObsolete(updated.getLast(), updated.size(), change.ballot)) {
            covered = updated.removeLast().ballot;
        }
        return new ChangeHistory(root, covered, updated);
    }

    private static boolean isObsolete(Change oldest, int changeCount, Version ballot) {
        return ballot.timestampMicros() - oldest.ballot.timestampMicros() > RETENTION_MICROS
                && (oldest.requestId == null || changeCount > RETAINED_REQUEST_ID_COUNT);
    }

    int estimateSizeBytes() {
        return changes.size() * MAX_CHANGE_BYTES;
    }

    /** Returns the reply of the write with {@code requestId}, if that is among the changes. */
    public OptionalLong findReply(RequestId requestId) {
        for (Change change : changes) {
            if (requestId.equals(change.requestId)) {
                return OptionalLong.of(change.reply);
            }
        }
        return OptionalLong.empty();
    }

    void encode(WireWriter writer, long originMicros) {
        boolean evicted = !coveredAbove.equals(root);
        writer.writeVarInt(changes.size() + (evicted ? EVICTION_FLAG : 0));
        for (Change change : changes) {
            RelativeTimes.writeVersion(writer, change.ballot, originMicros);
            writer.writeNullable(change.requestId);
            if (change.requestId != null) {
                writer.writeVarLong(change.reply);
            }
        }
        RelativeTimes.writeVersion(writer, root, originMicros);
        if (evicted) {
            RelativeTimes.writeVersion(writer, coveredAbove, originMicros);
        }
    }
}
