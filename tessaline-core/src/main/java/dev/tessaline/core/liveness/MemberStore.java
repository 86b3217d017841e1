package dev.tessaline.core.liveness;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the member table on disk, so that a restarted node needs no seed. A record is {@code formatVersion:1 member}.
 * Confined to the control loop.
 */
final class MemberStore {
    private static final String KEY_PREFIX = "liveness/member/";
    private static final int FORMAT_VERSION = 1;
    private static final Duration WRITE_DELAY = Duration.ofMillis(200);

    private final EventLoop loop;
    private final MetadataStore metadata;
    private final Map<NodeId, Member> unsavedMembers = new TreeMap<>();
    private int runningWriteCount;
    private boolean flushScheduled;

    MemberStore(EventLoop loop, MetadataStore metadata) {
        this.loop = loop;
        this.metadata = metadata;
    }

    static void addMembers(MetadataBatch batch, Collection<Member> members) {
        for (Member member : members) {
            batch.put(KEY_PREFIX + member.id(), writer -> {
                writer.writeByte(FORMAT_VERSION);
                member.encode(writer);
            });
        }
    }

    List<Member> loadMembers() {
        return metadata.load(KEY_PREFIX).values().stream()
                .map(bytes -> new WireReader(bytes).read(MemberStore::decodeRecord))
                .toList();
    }

    private static Member decodeRecord(WireReader reader) {
        reader.readFormatVersion("a member record", FORMAT_VERSION);
        return Member.decode(reader);
    }

    /** Saves {@code member} in the background, retrying after a failure. If a crash loses it, gossip restores it. */
    void saveLater(Member member) {
        unsavedMembers.put(member.id(), member);
        scheduleFlush();
    }

    boolean isSaved(NodeId id) {
        return !unsavedMembers.containsKey(id);
    }

    void saveNow(Collection<Member> members, Completion onDurable) {
        MetadataBatch batch = new MetadataBatch();
        addMembers(batch, members);
        runningWriteCount++;
        metadata.write(batch, failure -> {
            runningWriteCount--;
            onDurable.onComplete(failure);
            scheduleFlush();
        });
    }

    private void scheduleFlush() {
        if (!flushScheduled && !unsavedMembers.isEmpty()) {
            flushScheduled = true;
            loop.schedule(WRITE_DELAY, this::flushMembers);
        }
    }

    private void flushMembers() {
        flushScheduled = false;
        // A running write may hold a newer version of an unsaved member, which this flush would overwrite.
        if (runningWriteCount > 0 || unsavedMembers.isEmpty()) {
            return;
        }
        List<Member> members = List.copyOf(unsavedMembers.values());
        saveNow(members, failure -> {
            if (failure == null) {
                members.forEach(member -> unsavedMembers.remove(member.id(), member));
            }
        });
    }
}
