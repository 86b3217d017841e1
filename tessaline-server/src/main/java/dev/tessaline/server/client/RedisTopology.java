package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.KeyTokens;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import redis.clients.jedis.HostAndPort;

/**
 * The servers that hold the keys of a {@link RedisSource}. A key that moves from a server that has not been scanned to
 * one that has would be missed, so an import is complete only if the topology before it equals the one after it.
 *
 * @param slotClaims what each primary of a cluster says that it owns, and its config epoch. A primary raises that when it
 *     receives a slot, unless it has the highest, so a slot that moves and returns changes at least one.
 * @param primary for a standalone source, the server that takes its writes; empty for a cluster
 */
public record RedisTopology(List<String> servers, List<String> slotClaims, String primary) {
    public static final String CHANGE_ADVICE = "the source is moving slots; repeat the command once it has finished";

    private static final int CONFIG_EPOCH_FIELD_INDEX = 6;

    /** The fields of a line of CLUSTER NODES from which on it has the slots. */
    private static final int FIRST_SLOT_FIELD_INDEX = 8;

    /** If {@code seed} is a standalone replica, this first waits until it has the writes that its primary has now. */
    public static RedisTopology fetchTopology(RedisSource source, RedisConnection seed)
            throws IOException, InterruptedException {
        if (!"1".equals(seed.fetchInfo("cluster").get("cluster_enabled"))) {
            return new RedisTopology(
                    List.of(seed.getAddress()), List.of(), RedisReplication.awaitPrimaryWrites(source, seed));
        }
        List<String> primaries = listPrimaries(seed);
        List<String> slotClaims = new ArrayList<>();
        for (String primary : primaries) {
            try (var connection = new RedisConnection(source, primary)) {
                slotClaims.add(fetchSlotClaim(connection));
            }
        }
        return new RedisTopology(primaries, slotClaims, "");
    }

    /** Throws unless {@code later}, the topology after an import, shows that the import was complete. */
    public void checkUnchanged(RedisTopology later) throws IOException {
        if (!later.primary.equals(primary)) {
            throw new IOException(
                    "some keys may be missing or outdated, because the source's primary changed from %s to %s; repeat the command"
                            .formatted(primary, later.primary));
        }
        if (!later.equals(this)) {
            throw new IOException("some keys may be missing, because " + CHANGE_ADVICE);
        }
    }

    private static List<String> listPrimaries(RedisConnection seed) throws IOException {
        Set<String> primaries = new HashSet<>();
        long slotCount = 0;
        for (Object element : (List<?>) seed.executeCommand("CLUSTER", "SLOTS")) {
            List<?> range = (List<?>) element;
            slotCount += (Long) range.get(1) - (Long) range.get(0) + 1;
            List<?> primary = (List<?>) range.get(2);
            // An empty or missing host stands for that of the request.
            String host = primary.get(0) instanceof byte[] bytes && bytes.length > 0
                    ? new String(bytes, UTF_8)
                    : HostAndPort.from(seed.getAddress()).getHost();
            primaries.add(host + ":" + primary.get(1));
        }
        if (slotCount != KeyTokens.SLOT_COUNT) {
            throw new IOException("%s: the cluster must serve all %d slots, got %d"
                    .formatted(seed.getAddress(), KeyTokens.SLOT_COUNT, slotCount));
        }
        return primaries.stream().sorted().toList();
    }

    private static String fetchSlotClaim(RedisConnection primary) throws IOException {
        List<String> fields = primary.executeTextCommand("CLUSTER", "NODES")
                .lines()
                .map(line -> List.of(line.split(" ", -1)))
                .filter(line ->
                        line.size() > FIRST_SLOT_FIELD_INDEX && line.get(2).contains("myself"))
                .findFirst()
                .orElse(List.of());
        // Only the two ends of a migration list its slot, in brackets.
        if (fields.isEmpty() || fields.getLast().startsWith("[")) {
            throw new IOException("%s: %s".formatted(primary.getAddress(), CHANGE_ADVICE));
        }
        return fields.getFirst() + " " + fields.get(CONFIG_EPOCH_FIELD_INDEX)
                + fields.subList(FIRST_SLOT_FIELD_INDEX, fields.size());
    }
}
