package dev.tessaline.core.gossip;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest known entry of every member, with hashes that locate the differences from a peer's table. A bucket's hash
 * is the sum of its entries' hashes and the root hash is the sum of all, so an update costs constant time. Entries are
 * never deleted: the record of a departure must outlast any partition. Confined to the control loop.
 */
public final class GossipTable {
    /** The hashes of this many buckets fit one datagram. */
    private static final int MAX_BUCKET_COUNT = 256;

    private static final int MIN_ENTRIES_PER_BUCKET = 4;

    private final Map<NodeId, GossipEntry> entries = new HashMap<>();
    private final List<List<NodeId>> idsByBucket = new ArrayList<>();
    private final long[] bucketHashes = new long[MAX_BUCKET_COUNT];
    private long rootHash;

    public GossipTable() {
        for (int bucket = 0; bucket < MAX_BUCKET_COUNT; bucket++) {
            idsByBucket.add(new ArrayList<>());
        }
    }

    /** Adds a stored member before gossip starts, and returns whether it was newer than the table's. */
    public boolean restoreMember(Member member) {
        return merge(GossipEntry.of(member));
    }

    /** Returns whether {@code member} replaces {@code other}, a state of the same node, in every table. */
    public static boolean isNewer(Member member, Member other) {
        return GossipEntry.of(member)
                .createDigest()
                .isNewerThan(GossipEntry.of(other).createDigest());
    }

    static void checkBucketCount(int bucketCount) {
        if (Integer.bitCount(bucketCount) != 1 || bucketCount > MAX_BUCKET_COUNT) {
            throw new IllegalArgumentException(
                    "bucketCount must be a power of two up to %d, got %d".formatted(MAX_BUCKET_COUNT, bucketCount));
        }
    }

    public @Nullable GossipEntry findEntry(NodeId id) {
        return entries.get(id);
    }

    /** Returns the entry of a member that is known to be in the table. */
    public GossipEntry getEntry(NodeId id) {
        GossipEntry entry = entries.get(id);
        if (entry == null) {
            throw new IllegalArgumentException("node %s is not a member".formatted(id));
        }
        return entry;
    }

    public int getEntryCount() {
        return entries.size();
    }

    public long getRootHash() {
        return rootHash;
    }

    Digest getDigest(NodeId id) {
        GossipEntry entry = entries.get(id);
        return entry == null ? Digest.createUnknown(id) : entry.createDigest();
    }

    /** Stores {@code entry} if it is newer than the present one, and returns whether it was. */
    boolean merge(GossipEntry entry) {
        Digest digest = entry.createDigest();
        Digest previous = getDigest(digest.id());
        if (!digest.isNewerThan(previous)) {
            return false;
        }
        int bucket = (int) Hashing.xxh3_64().hashLongToLong(digest.id().value()) & (MAX_BUCKET_COUNT - 1);
        long hashChange = digest.computeHash();
        if (entries.put(digest.id(), entry) == null) {
            idsByBucket.get(bucket).add(digest.id());
        } else {
            hashChange -= previous.computeHash();
        }
        bucketHashes[bucket] += hashChange;
        rootHash += hashChange;
        return true;
    }

    int chooseBucketCount() {
        return Math.clamp(Integer.highestOneBit(entries.size() / MIN_ENTRIES_PER_BUCKET), 1, MAX_BUCKET_COUNT);
    }

    /** Returns the hashes of the table folded into {@code bucketCount} buckets. */
    List<Integer> computeBucketHashes(int bucketCount) {
        int[] hashes = new int[bucketCount];
        for (int bucket = 0; bucket < MAX_BUCKET_COUNT; bucket++) {
            hashes[bucket % bucketCount] += (int) bucketHashes[bucket];
        }
        return Arrays.stream(hashes).boxed().toList();
    }

    List<GossipEntry> listEntries(int bucketIndex, int bucketCount) {
        List<GossipEntry> bucketEntries = new ArrayList<>();
        for (int bucket = bucketIndex; bucket < MAX_BUCKET_COUNT; bucket += bucketCount) {
            idsByBucket.get(bucket).forEach(id -> bucketEntries.add(getEntry(id)));
        }
        return bucketEntries;
    }
}
