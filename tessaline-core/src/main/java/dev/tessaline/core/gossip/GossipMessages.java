package dev.tessaline.core.gossip;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/** The datagrams of one exchange, in the order in which they are sent. Fields are encoded in declaration order. */
final class GossipMessages {
    private GossipMessages() {}

    /** Opens an exchange. A peer with the same hash does not reply. */
    record RootHash(long hash) implements Message {
        static final int TYPE = 16;

        static RootHash decode(WireReader reader) {
            return new RootHash(reader.readLong());
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(hash);
        }
    }

    /** The hash of each bucket of the sender's table. */
    record BucketHashes(List<Integer> hashes) implements Message {
        static final int TYPE = 17;

        BucketHashes {
            GossipTable.checkBucketCount(hashes.size());
        }

        static BucketHashes decode(WireReader reader) {
            return new BucketHashes(reader.readList(WireReader::readInt));
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeVarInt(hashes.size());
            hashes.forEach(writer::writeInt);
        }
    }

    /** The digests of the sender's entries in one bucket. */
    record Bucket(int index, List<Digest> digests) implements Encodable {
        static Bucket decode(WireReader reader) {
            return new Bucket(reader.readByte(), reader.readList(Digest::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(index);
            writer.writeList(digests);
        }
    }

    /** Some of the buckets whose hashes differed. */
    record Digests(int bucketCount, List<Bucket> buckets) implements Message {
        static final int TYPE = 18;

        Digests {
            GossipTable.checkBucketCount(bucketCount);
        }

        static Digests decode(WireReader reader) {
            return new Digests(reader.readVarInt(), reader.readList(Bucket::decode));
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeVarInt(bucketCount);
            writer.writeList(buckets);
        }
    }

    /** Asks for the entries that are newer than the sender's {@code digests}. */
    record Request(List<Digest> digests) implements Message {
        static final int TYPE = 19;

        static Request decode(WireReader reader) {
            return new Request(reader.readList(Digest::decode));
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeList(digests);
        }
    }

    /** Entries that the receiver lacks. */
    record Deltas(List<Delta> deltas) implements Message {
        static final int TYPE = 20;

        static Deltas of(GossipEntry wholeEntry) {
            return new Deltas(List.of(Delta.compute(
                    wholeEntry, Digest.createUnknown(wholeEntry.member().id()))));
        }

        static Deltas decode(WireReader reader) {
            return new Deltas(reader.readList(Delta::decode));
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeList(deltas);
        }
    }

    /** Asks for a {@link Receipt}. It is not part of an exchange. */
    record ReceiptRequest() implements Message {
        static final int TYPE = 21;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {}
    }

    /** Tells the receiver which version of its member the sender has on disk. */
    record Receipt(Digest digest) implements Message {
        static final int TYPE = 22;

        static Receipt decode(WireReader reader) {
            return new Receipt(Digest.decode(reader));
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            digest.encode(writer);
        }
    }
}
