package dev.tessaline.core.gossip;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a peer lacks of one entry. A delta is never split, so a digest never claims a version whose content is missing.
 *
 * @param digest the version of the entry after the delta
 * @param member null if the peer already holds this version of the member
 */
record Delta(Digest digest, @Nullable Member member, LivenessReport report) implements Encodable {
    static Delta compute(GossipEntry entry, Digest peerDigest) {
        Digest digest = entry.createDigest();
        return new Delta(digest, digest.hasSameMember(peerDigest) ? null : entry.member(), entry.report());
    }

    static Delta decode(WireReader reader) {
        return new Delta(Digest.decode(reader), reader.readNullable(Member::decode), LivenessReport.decode(reader));
    }

    /** Returns the sender's entry, or null if this delta was computed against another member than {@code current}'s. */
    @Nullable
    GossipEntry applyTo(@Nullable GossipEntry current) {
        GossipEntry base = member == null ? current : GossipEntry.of(member);
        if (base == null) {
            return null;
        }
        GossipEntry entry = base.withReport(digest.reportVersion(), report);
        return entry.createDigest().equals(digest) ? entry : null;
    }

    @Override
    public void encode(WireWriter writer) {
        digest.encode(writer);
        writer.writeNullable(member);
        report.encode(writer);
    }
}
