package dev.tessaline.core.liveness;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The members in id order, departed ones included. Immutable. */
final class MemberTable {
    static final MemberTable EMPTY = createTable(List.of());

    private final long[] ids;

    /** An open-addressing hash table of the indexes in {@link #ids}. Over half of its slots are free, and hold -1. */
    private final int[] indexesBySlot;

    private final List<Member> members;

    private MemberTable(long[] ids, int[] indexesBySlot, List<Member> members) {
        this.ids = ids;
        this.indexesBySlot = indexesBySlot;
        this.members = Collections.unmodifiableList(members);
    }

    /** Returns this table with {@code changedMembers}, which have distinct ids, added or replaced. */
    MemberTable withMembers(Collection<Member> changedMembers) {
        List<Member> updated = new ArrayList<>(members);
        for (Member member : changedMembers) {
            int index = findIndex(member.id());
            if (index >= 0) {
                updated.set(index, member);
            } else {
                updated.add(member);
            }
        }
        if (updated.size() == ids.length) {
            return new MemberTable(ids, indexesBySlot, updated);
        }
        updated.sort(Comparator.comparing(Member::id));
        return createTable(updated);
    }

    private static MemberTable createTable(List<Member> members) {
        long[] ids = members.stream().mapToLong(member -> member.id().value()).toArray();
        int[] indexesBySlot = new int[4 * Integer.highestOneBit(Math.max(1, ids.length))];
        Arrays.fill(indexesBySlot, -1);
        for (int index = 0; index < ids.length; index++) {
            indexesBySlot[findSlot(ids, indexesBySlot, ids[index])] = index;
        }
        return new MemberTable(ids, indexesBySlot, members);
    }

    /** Returns the slot that holds the index of {@code id}, or else the free one that would. */
    private static int findSlot(long[] ids, int[] indexesBySlot, long id) {
        int mask = indexesBySlot.length - 1;
        int slot = Long.hashCode(id) & mask;
        while (indexesBySlot[slot] >= 0 && ids[indexesBySlot[slot]] != id) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    /** Returns the index of {@code id} in {@link #getMembers}, or -1. */
    int findIndex(NodeId id) {
        return indexesBySlot[findSlot(ids, indexesBySlot, id.value())];
    }

    @Nullable
    Member findMember(NodeId id) {
        int index = findIndex(id);
        return index < 0 ? null : members.get(index);
    }

    List<Member> getMembers() {
        return members;
    }
}
