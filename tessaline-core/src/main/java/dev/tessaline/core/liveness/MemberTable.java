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
    static final MemberTable EMPTY = new MemberTable(new long[0], List.of());

    private final long[] ids;
    private final List<Member> members;

    private MemberTable(long[] ids, List<Member> members) {
        this.ids = ids;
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
            return new MemberTable(ids, updated);
        }
        updated.sort(Comparator.comparing(Member::id));
        return new MemberTable(
                updated.stream().mapToLong(member -> member.id().value()).toArray(), updated);
    }

    /** Returns the index of {@code id} in {@link #getMembers}, or a negative number. */
    int findIndex(NodeId id) {
        return Arrays.binarySearch(ids, id.value());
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
