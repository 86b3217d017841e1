package dev.tessaline.bench.scale;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The layout of the nodes, on which all hosts agree. Nodes are numbered from 0 and dealt to hosts and racks in turn, so
 * a host is in one rack if the host count is a multiple of three. Joiners take the next numbers, and founders leave from
 * the highest number down.
 */
record HostLayout(List<String> hosts, int firstPort, int founderCount, int joinedCount, int leftCount) {
    private static final int SEED_COUNT = 3;

    static String getName(int node) {
        return "n" + node;
    }

    static int getRack(int node) {
        return node % Member.RACK_COUNT;
    }

    int getHostIndex(int node) {
        return node % hosts.size();
    }

    NodeAddress getAddress(int node) {
        return new NodeAddress(hosts.get(getHostIndex(node)), firstPort + node / hosts.size());
    }

    String formatSeeds() {
        return IntStream.range(0, SEED_COUNT)
                .mapToObj(node -> getAddress(node).toString())
                .collect(Collectors.joining(","));
    }

    /** Returns the number of nodes that have ever been started. */
    int getStartedCount() {
        return founderCount + joinedCount;
    }

    List<Integer> listMembers() {
        return IntStream.range(0, getStartedCount())
                .filter(node -> node < founderCount - leftCount || node >= founderCount)
                .boxed()
                .toList();
    }

    HostLayout withChanges(int joinCount, int leaveCount) {
        if (leftCount + leaveCount > founderCount / 2) {
            throw new IllegalArgumentException("at most %d of %d founders may leave, got %d"
                    .formatted(founderCount / 2, founderCount, leftCount + leaveCount));
        }
        return new HostLayout(hosts, firstPort, founderCount, joinedCount + joinCount, leftCount + leaveCount);
    }
}
