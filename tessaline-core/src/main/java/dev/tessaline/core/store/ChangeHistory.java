package dev.tessaline.core.store;

import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The writes from which the record of a proposal descends. A coordinator whose store has missed its votes finds in it
 * whether another proposal has adopted that store.
 *
 * <pre>
 * count:1 (ballot hasRequestId:1 (requestId:16 reply:varint)?)* root coveredAbove?
 * </pre>
 *
 * @param root the version of the last blind write, or {@link Version#NONE} if the key was absent
 * @param coveredAbove {@code changes} has every change above this version: the root, or the last evicted ballot
 * @param changes the last proposals that changed the key since the root, newest first
 */
public record ChangeHistory(Version root, Version coveredAbove, List<Change> changes) {
    public static final int CAPACITY = 8;

    /** A proposal that changed the key. {@code reply} is 0 without a {@code requestId}. */
    public record Change(Version ballot, @Nullable RequestId requestId, long reply) {}

    static ChangeHistory ofBlindWrite(Version version) {
        Version root = version.withoutFlags();
        return new ChangeHistory(root, root, List.of());
    }

    static ChangeHistory decode(WireReader reader, long originMicros) {
        int count = reader.readVarInt(CAPACITY);
        List<Change> changes = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            Version ballot = RelativeTimes.readVersion(reader, originMicros);
            RequestId requestId = reader.readNullable(RequestId::decode);
            changes.add(new Change(ballot, requestId, requestId == null ? 0 : reader.readVarLong()));
        }
        Version root = RelativeTimes.readVersion(reader, originMicros);
        return new ChangeHistory(
                root, count == CAPACITY ? RelativeTimes.readVersion(reader, originMicros) : root, changes);
    }

    /** Returns the version that identifies the last change. A proposal without a change, and an expiry, keep it. */
    public Version getRevision() {
        return changes.isEmpty() ? root : changes.getFirst().ballot;
    }

    public ChangeHistory withChange(Change change) {
        List<Change> updated = new ArrayList<>(changes.size() + 1);
        updated.add(change);
        updated.addAll(changes);
        return new ChangeHistory(root, updated.size() > CAPACITY ? updated.removeLast().ballot : coveredAbove, updated);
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
        writer.writeVarInt(changes.size());
        for (Change change : changes) {
            RelativeTimes.writeVersion(writer, change.ballot, originMicros);
            writer.writeNullable(change.requestId);
            if (change.requestId != null) {
                writer.writeVarLong(change.reply);
            }
        }
        RelativeTimes.writeVersion(writer, root, originMicros);
        if (changes.size() == CAPACITY) {
            RelativeTimes.writeVersion(writer, coveredAbove, originMicros);
        }
    }
}
