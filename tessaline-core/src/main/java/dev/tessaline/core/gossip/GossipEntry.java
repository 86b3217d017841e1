package dev.tessaline.core.gossip;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.Member;

/**
 * Everything that gossip knows of one node. The member and the report have separate versions, so that a change of
 * verdict travels without the node's tokens.
 */
public record GossipEntry(Member member, int memberHash, int reportVersion, LivenessReport report) {
    /** Returns the entry of {@code member} before its first report. */
    public static GossipEntry of(Member member) {
        return new GossipEntry(member, Hashing.xxh3_64().hashBytesToInt(member.toBytes()), 0, LivenessReport.EMPTY);
    }

    /** Returns this entry with another report. A departed member has no report. */
    GossipEntry withReport(int newVersion, LivenessReport newReport) {
        return member.state().isDeparted() || newVersion == 0
                ? this
                : new GossipEntry(member, memberHash, newVersion, newReport);
    }

    /** Returns the only accusation that is valid against this entry. */
    public Accusation createAccusation() {
        return new Accusation(member.id(), member.generation(), report.incarnation());
    }

    Digest createDigest() {
        Digest.Rank rank = switch (member.state()) {
            case JOINING, NORMAL, LEAVING, SPARE, OUT -> Digest.Rank.PRESENT;
            case LEFT -> Digest.Rank.LEFT;
            case REMOVED -> Digest.Rank.REMOVED;
        };
        return new Digest(member.id(), rank, member.generation(), member.version(), memberHash, reportVersion);
    }
}
