package dev.tessaline.bench.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A command and what it does to each of its keys.
 *
 * @param arguments byte arrays, or objects that are sent as their text
 */
record DataCommand(String name, List<?> arguments, List<Access> accesses) {
    static DataCommand createGet(List<String> keys) {
        List<Access> reads =
                keys.stream().map(key -> Access.createRead(key, Access.ABSENT)).toList();
        return new DataCommand(keys.size() == 1 ? "GET" : "MGET", keys, reads);
    }

    static DataCommand createDelete(List<String> keys) {
        return new DataCommand(
                "DEL",
                keys,
                keys.stream().map(key -> Access.createWrite(key, Access.ABSENT)).toList());
    }

    static DataCommand createSet(Map<String, byte[]> values) {
        List<Object> arguments = new ArrayList<>();
        List<Access> writes = new ArrayList<>();
        values.forEach((key, value) -> {
            arguments.addAll(List.of(key, value));
            writes.add(Access.createWrite(key, Access.computeDigest(value)));
        });
        return new DataCommand(values.size() == 1 ? "SET" : "MSET", arguments, writes);
    }

    static DataCommand createExpiringSet(String key, byte[] value, long expiresAtMillis) {
        Access write = new Access(key, Access.Type.WRITE, Access.computeDigest(value), expiresAtMillis, Access.NO_TIME);
        return new DataCommand("SET", List.of(key, value, "PXAT", expiresAtMillis), List.of(write));
    }

    /** It is recorded as a plain write, so {@code eventTimeMillis} must exceed that of every report of {@code key}. */
    static DataCommand createRestore(String key, byte[] value, long eventTimeMillis) {
        Access write = Access.createWrite(key, Access.computeDigest(value));
        return new DataCommand("RESTOREREPORT", List.of(key, eventTimeMillis, value), List.of(write));
    }

    /** It is recorded as a report that never takes effect, so {@code eventTimeMillis} must precede a SET of {@code key}. */
    static DataCommand createOutdatedReport(String key, byte[] value, long eventTimeMillis) {
        Access report =
                new Access(key, Access.Type.REPORT, Access.computeDigest(value), Access.NO_TIME, Access.NO_TIME);
        return new DataCommand("SETNEWER", List.of(key, eventTimeMillis, value), List.of(report));
    }

    static DataCommand createReport(String key, byte[] value, long eventTimeMillis) {
        Access report =
                new Access(key, Access.Type.REPORT, Access.computeDigest(value), Access.NO_TIME, eventTimeMillis);
        return new DataCommand("SETNEWER", List.of(key, eventTimeMillis, value), List.of(report));
    }
}
