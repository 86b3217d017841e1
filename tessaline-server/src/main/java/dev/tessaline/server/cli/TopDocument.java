package dev.tessaline.server.cli;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.server.resp.diagnostics.KeyRates;
import dev.tessaline.server.resp.diagnostics.KeyText;
import java.util.List;
import java.util.Locale;

/**
 * The result of {@code tessaline top}. Outside scripts depend on the field names of its JSON.
 *
 * @param estimated always true, because the rates of {@code keys} are lower bounds
 */
record TopDocument(
        boolean estimated,
        int durationSeconds,
        int measuredNodeCount,
        List<MissingNode> missingNodes,
        double readsPerSecond,
        double writesPerSecond,
        List<KeyRow> keys) {
    /** A member whose clients' requests are not counted. */
    record MissingNode(String name, String cause) {}

    /** One key, escaped to printable ASCII. */
    record KeyRow(String key, int slot, double readsPerSecond, double writesPerSecond) {}

    static TopDocument of(int durationSeconds, List<KeyRates> nodeRates, List<MissingNode> missingNodes, int keyCount) {
        KeyRates rates = KeyRates.sumRates(nodeRates);
        List<KeyRow> keys = rates.getTopKeys(keyCount).stream()
                .map(entry -> new KeyRow(
                        KeyText.escapeKey(entry.getKey().getBytes()),
                        KeyTokens.getSlot(entry.getKey().getToken()),
                        entry.getValue().readsPerSecond(),
                        entry.getValue().writesPerSecond()))
                .toList();
        return new TopDocument(
                true,
                durationSeconds,
                nodeRates.size(),
                missingNodes,
                rates.total().readsPerSecond(),
                rates.total().writesPerSecond(),
                keys);
    }

    String formatText() {
        TextTable table = new TextTable("READS/S", "WRITES/S", "SHARE", "SLOT", "KEY");
        keys.forEach(row -> table.addRow(
                formatRate(row.readsPerSecond),
                formatRate(row.writesPerSecond),
                TextTable.formatPercentage(
                        (row.readsPerSecond + row.writesPerSecond) / (readsPerSecond + writesPerSecond)),
                row.slot,
                '"' + row.key + '"'));
        return "Estimates from %d s on %d of %d nodes: %s reads/s and %s writes/s in total\n\n%s"
                .formatted(
                        durationSeconds,
                        measuredNodeCount,
                        measuredNodeCount + missingNodes.size(),
                        formatRate(readsPerSecond),
                        formatRate(writesPerSecond),
                        keys.isEmpty() ? "No key was requested often enough to be listed." : table);
    }

    private static String formatRate(double rate) {
        return String.format(Locale.ROOT, "%,.1f", rate);
    }
}
