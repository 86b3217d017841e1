package dev.tessaline.simulator.client;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.node.NodeRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the stored expiry of an acknowledged report is never extended, however wrong the clocks are. It compares the
 * product with itself; whether the expiry is right is for {@link ReportChecker} to decide.
 */
final class StoredExpiryChecker {
    private final NodeRegistry nodes;
    private final Map<Key, Map<Version, Long>> storedExpiries = new HashMap<>();

    StoredExpiryChecker(NodeRegistry nodes) {
        this.nodes = nodes;
    }

    /** At the reply, a quorum holds the report or a later record, so no later read may exceed every copy's expiry. */
    void recordAcknowledgement(Key key, Version version) {
        nodes.getAllNodes().stream()
                .flatMap(node -> Stream.ofNullable(node.getStoredValue(key)))
                .filter(stored -> version.equals(ReportChecker.findReportVersion(stored)))
                .mapToLong(VersionedValue::expiresAtMillis)
                .max()
                .ifPresent(expiry -> storedExpiries
                        .computeIfAbsent(key, _ -> new HashMap<>())
                        .merge(version, expiry, Math::min));
    }

    /** Returns the check of the read's successful reply. */
    Consumer<@Nullable VersionedValue> beginRead(Key key) {
        Map<Version, Long> expiries = Map.copyOf(storedExpiries.getOrDefault(key, Map.of()));
        return value -> {
            Version version = value == null ? null : ReportChecker.findReportVersion(value);
            if (value != null
                    && version != null
                    && value.expiresAtMillis() > expiries.getOrDefault(version, Long.MAX_VALUE)) {
                throw new CheckFailure(
                        Check.P2_FRESH_READ,
                        "a read of key %s returned %s with expiry %d, which was acknowledged with expiry %d"
                                .formatted(key, value, value.expiresAtMillis(), expiries.get(version)));
            }
        };
    }
}
