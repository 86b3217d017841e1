package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.KeyTokens;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import redis.clients.jedis.HostAndPort;

/**
 * The servers that hold the keys of a {@link RedisSource}. A key that moves from a server that has not been scanned to
 * one that has would be missed, so an import is complete only if the topology before it equals the one after it.
 *
 * @param slotClaims what each primary of a cluster says that it owns
 */
public record RedisTopology(List<String> servers, List<String> slotClaims) {
    public static final String CHANGE_ADVICE = "the source is moving slots; repeat the command once it has finished";

    private static final Pattern CLUSTER_ENABLED = Pattern.compile("(?m)^cluster_enabled:1");

    /** The fields of a line of CLUSTER NODES from which on it has the slots. */
    private static final int FIRST_SLOT_FIELD_INDEX = 8;

    public static RedisTopology fetchTopology(RedisSource source, RedisConnection seed) throws IOException {
        if (!CLUSTER_ENABLED.matcher(seed.executeTextCommand("INFO", "cluster")).find()) {
            return new RedisTopology(List.of(seed.getAddress()), List.of());
        }
        List<String> primaries = listPrimaries(seed);
        List<String> slotClaims = new ArrayList<>();
        for (String primary : primaries) {
            try (var connection = new RedisConnection(source, primary)) {
                slotClaims.add(fetchSlotClaim(connection));
            }
        }
        return new RedisTopology(primaries, slotClaims);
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
        return fields.getFirst() + fields.subList(FIRST_SLOT_FIELD_INDEX, fields.size());
    }
}
