package dev.tessaline.server.resp.diagnostics;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The request rates of a data loop, a node or a cluster.
 *
 * <p>The RESP layout is {@code [total, [[key, token, rate], ...]]}, where a rate is {@code [reads, writes]} per second.
 *
 * @param total the rate of all keys, listed or not
 * @param ratesByKey lower bounds for the most requested keys; a long key is truncated, and keeps the token of the whole key
 */
public record KeyRates(Rate total, Map<Key, Rate> ratesByKey) {
    /** Operations per second. */
    public record Rate(double readsPerSecond, double writesPerSecond) {
        private Rate addRate(Rate other) {
            return new Rate(readsPerSecond + other.readsPerSecond, writesPerSecond + other.writesPerSecond);
        }

        public double getSum() {
            return readsPerSecond + writesPerSecond;
        }

        private void encode(WireWriter writer) {
            writer.writeVarLong(Math.round(1000 * readsPerSecond));
            writer.writeVarLong(Math.round(1000 * writesPerSecond));
        }

        private static Rate decode(WireReader reader) {
            return new Rate(reader.readVarLong() / 1e3, reader.readVarLong() / 1e3);
        }

        private Reply toReply() {
            return Reply.ofArray(
                    Reply.ofText(Double.toString(readsPerSecond)), Reply.ofText(Double.toString(writesPerSecond)));
        }

        private static Rate parseReply(List<?> reply) {
            return new Rate(parseNumber(reply.get(0)), parseNumber(reply.get(1)));
        }

        private static double parseNumber(Object bulkString) {
            return Double.parseDouble(new String((byte[]) bulkString, UTF_8));
        }
    }

    public static KeyRates sumRates(List<KeyRates> parts) {
        return new KeyRates(
                parts.stream().map(KeyRates::total).reduce(new Rate(0, 0), Rate::addRate),
                parts.stream()
                        .flatMap(part -> part.ratesByKey.entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Rate::addRate)));
    }

    /** Returns up to {@code maxCount} keys in descending order of their rates. */
    public List<Map.Entry<Key, Rate>> getTopKeys(int maxCount) {
        Comparator<Map.Entry<Key, Rate>> byRate = Map.Entry.comparingByValue(Comparator.comparingDouble(Rate::getSum));
        return ratesByKey.entrySet().stream()
                .sorted(byRate.reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(maxCount)
                .toList();
    }

    public Reply toReply(int maxKeyCount) {
        List<Reply> rows = getTopKeys(maxKeyCount).stream()
                .map(entry -> Reply.ofArray(
                        Reply.ofBytes(entry.getKey().getBytes()),
                        Reply.ofInteger(entry.getKey().getToken()),
                        entry.getValue().toReply()))
                .toList();
        return Reply.ofArray(total.toReply(), Reply.ofArray(rows));
    }

    /** Encodes the total and up to {@code maxKeyCount} keys for the peer port. */
    public byte[] encodeTopKeys(int maxKeyCount) {
        WireWriter writer = new WireWriter();
        total.encode(writer);
        for (Map.Entry<Key, Rate> entry : getTopKeys(maxKeyCount)) {
            writer.writeLong(entry.getKey().getToken());
            writer.writeBytes(entry.getKey().getBytes());
            entry.getValue().encode(writer);
        }
        return writer.toByteArray();
    }

    /** Reads the result of {@link #encodeTopKeys}. */
    public static KeyRates decode(WireReader reader) {
        Rate total = Rate.decode(reader);
        Map<Key, Rate> ratesByKey = new HashMap<>();
        while (reader.getRemainingBytes() > 0) {
            ratesByKey.put(new Key(reader.readLong(), reader.readBytes()), Rate.decode(reader));
        }
        return new KeyRates(total, ratesByKey);
    }

    /** Parses what a client has read of {@link #toReply}: nested lists of {@code byte[]} and {@code Long}. */
    public static KeyRates parseReply(List<?> reply) {
        List<?> rows = (List<?>) reply.get(1);
        return new KeyRates(
                Rate.parseReply((List<?>) reply.get(0)),
                rows.stream()
                        .map(row -> (List<?>) row)
                        .collect(Collectors.toMap(
                                row -> new Key((Long) row.get(1), (byte[]) row.get(0)),
                                row -> Rate.parseReply((List<?>) row.get(2)))));
    }
}
