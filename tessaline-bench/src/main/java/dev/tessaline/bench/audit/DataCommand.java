package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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

    /** {@code set} has the {@linkplain ValueNames name} of {@code value}. Without options it is a blind write. */
    static DataCommand createConditionalSet(String key, byte[] value, KeyCommand set, long expiresAtMillis) {
        List<Object> arguments = new ArrayList<>(List.of(key, value));
        if (set.condition() != KeyCommand.Condition.NONE) {
            arguments.add(set.condition());
        }
        if (set.condition() == KeyCommand.Condition.IFEQ) {
            arguments.add(Objects.requireNonNull(set.expectedValue()));
        }
        if (set.returnsOldValue()) {
            arguments.add("GET");
        }
        if (expiresAtMillis != Access.NO_TIME) {
            arguments.addAll(List.of("PXAT", expiresAtMillis));
        }
        long digest = ValueNames.getOriginDigest(set.operand());
        Access write = new Access(key, Access.Type.WRITE, digest, expiresAtMillis, Access.NO_TIME, set);
        return new DataCommand("SET", arguments, List.of(write));
    }

    /** {@code update} is an INCRBY or APPEND of a text key. */
    static DataCommand createUpdate(String key, KeyCommand update) {
        Access access = new Access(key, Access.Type.UPDATE, Access.ABSENT, Access.NO_TIME, Access.NO_TIME, update);
        return new DataCommand(update.type().name(), List.of(key, update.operand()), List.of(access));
    }

    static DataCommand createReset(String key) {
        Access access = new Access(key, Access.Type.UPDATE, Access.ABSENT, Access.NO_TIME, Access.NO_TIME);
        return new DataCommand("RESETEVENTTIME", List.of(key), List.of(access));
    }

    static DataCommand createTextReport(String key, KeyCommand set, long eventTimeMillis) {
        long digest = ValueNames.getOriginDigest(set.operand());
        Access report = new Access(key, Access.Type.REPORT, digest, Access.NO_TIME, eventTimeMillis, set);
        return new DataCommand("SETNEWER", List.of(key, eventTimeMillis, set.operand()), List.of(report));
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
