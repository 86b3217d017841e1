package dev.tessaline.core.gossip;

import dev.tessaline.core.gossip.GossipMessages.Bucket;
import dev.tessaline.core.gossip.GossipMessages.BucketHashes;
import dev.tessaline.core.gossip.GossipMessages.Deltas;
import dev.tessaline.core.gossip.GossipMessages.Digests;
import dev.tessaline.core.gossip.GossipMessages.Request;
import dev.tessaline.core.gossip.GossipMessages.RootHash;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Computes the replies of a push-pull exchange between nodes A and B:
 *
 * <pre>
 * A to B  RootHash
 * B to A  BucketHashes      if the root hashes differ
 * A to B  Digests           of the buckets that differ
 * B to A  Deltas, Request   what A lacks, and what B lacks
 * A to B  Deltas
 * </pre>
 *
 * <p>An exchange has no state: each datagram is useful alone, so loss and reordering only leave work for a later round.
 * The same holds for what exceeds the limit on datagrams per reply. Confined to the control loop.
 */
final class Reconciler {
    /** An exchange sends at most the square of this many datagrams one way, which a default socket buffer holds. */
    private static final int MAX_DATAGRAMS_PER_REPLY = 8;

    private static final int BUCKET_HEADER_BYTES = 3;

    private final GossipTable table;
    private final RandomGenerator random;

    Reconciler(GossipTable table, RandomGenerator random) {
        this.table = table;
        this.random = random;
    }

    List<Message> answerRootHash(RootHash message) {
        return message.hash() == table.getRootHash()
                ? List.of()
                : List.of(new BucketHashes(table.computeBucketHashes(table.chooseBucketCount())));
    }

    List<Message> answerBucketHashes(BucketHashes message) {
        int bucketCount = message.hashes().size();
        List<Integer> localHashes = table.computeBucketHashes(bucketCount);
        // A random start gives every bucket the same chance when they do not all fit.
        int firstIndex = random.nextInt(bucketCount);
        Iterator<Bucket> buckets = IntStream.range(firstIndex, firstIndex + bucketCount)
                .map(index -> index % bucketCount)
                .filter(index -> !localHashes.get(index).equals(message.hashes().get(index)))
                .mapToObj(index -> createBucket(index, bucketCount))
                .iterator();
        return packMessages(buckets, run -> new Digests(bucketCount, run));
    }

    /** Lists a bucket. Beyond about 10,000 entries in all, a random part is left out and the peer resends it. */
    private Bucket createBucket(int index, int bucketCount) {
        List<Digest> digests = new ArrayList<>();
        table.listEntries(index, bucketCount).forEach(entry -> digests.add(entry.createDigest()));
        Collections.shuffle(digests, random);
        List<List<Digest>> runs =
                DatagramPacker.pack(digests.iterator(), DatagramPacker.CAPACITY_BYTES - BUCKET_HEADER_BYTES, 1);
        return new Bucket(index, runs.isEmpty() ? List.of() : runs.getFirst());
    }

    List<Message> answerDigests(Digests message) {
        // Nodes that the peer knows come first, so a change of state never waits behind a download of the table.
        Map<NodeId, Digest> peerDigests = new LinkedHashMap<>();
        for (Bucket bucket : message.buckets()) {
            bucket.digests().forEach(digest -> peerDigests.put(digest.id(), digest));
        }
        for (Bucket bucket : message.buckets()) {
            for (GossipEntry entry : table.listEntries(bucket.index(), message.bucketCount())) {
                peerDigests.computeIfAbsent(entry.member().id(), Digest::createUnknown);
            }
        }
        List<Digest> outdated = new ArrayList<>();
        for (Digest peerDigest : peerDigests.values()) {
            Digest localDigest = table.getDigest(peerDigest.id());
            if (peerDigest.isNewerThan(localDigest)) {
                outdated.add(localDigest);
            }
        }
        outdated.sort(Comparator.comparing(Digest::rank).reversed());
        List<Message> replies = packMessages(outdated.iterator(), Request::new);
        replies.addAll(createDeltas(peerDigests.values()));
        return replies;
    }

    List<Message> answerRequest(Request message) {
        return createDeltas(message.digests());
    }

    private List<Message> createDeltas(Collection<Digest> peerDigests) {
        List<Delta> deltas = new ArrayList<>();
        for (Digest peerDigest : peerDigests) {
            GossipEntry entry = table.findEntry(peerDigest.id());
            if (entry != null && entry.createDigest().isNewerThan(peerDigest)) {
                deltas.add(Delta.compute(entry, peerDigest));
            }
        }
        return packMessages(deltas.iterator(), Deltas::new);
    }

    private static <T extends Encodable> List<Message> packMessages(
            Iterator<T> items, Function<List<T>, Message> messageFactory) {
        List<Message> messages = new ArrayList<>();
        for (List<T> run : DatagramPacker.pack(items, DatagramPacker.CAPACITY_BYTES, MAX_DATAGRAMS_PER_REPLY)) {
            messages.add(messageFactory.apply(run));
        }
        return messages;
    }
}
