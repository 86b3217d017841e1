package dev.tessaline.server.backup.task;

import dev.tessaline.core.ring.ClusterView;
import java.util.List;

/** The members that have tokens or are UP, as one node knows them. */
public record MemberList(String clusterId, List<Row> members) {
    /** One member, with its client address. */
    public record Row(String name, int rack, String address, boolean up) {}

    static MemberList of(long clusterId, ClusterView cluster) {
        return new MemberList(
                "%016x".formatted(clusterId),
                cluster.getMembers().stream()
                        // A restore needs every listed member, and healing leaves dead ones behind.
                        .filter(member -> member.isActive() || cluster.isUp(member.id()))
                        .map(member -> new Row(
                                member.name(), member.rack(), member.address().toString(), cluster.isUp(member.id())))
                        .toList());
    }
}
