package dev.tessaline.bench.backup;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code tessaline backup} commands for one location, and prints their rates. */
record BackupCommands(String location) {
    /** Runs {@code onEnded} as soon as the command has ended. */
    void createBackup(List<NodeAddress> nodes, boolean full, Runnable onEnded)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Commands.run(createCommand("create", "--to=" + location, "--full=" + full, "--host=" + nodes.getFirst()));
        double seconds = getSecondsSince(startNanos);
        onEnded.run();
        double megabytes = fetchMegabytes("record_bytes");
        System.out.printf(
                "%s backup of %,.0f MB: %,.1f MB written in %.1f s, %.0f MB/s per node%n",
                full ? "Full" : "Incremental",
                megabytes,
                fetchMegabytes("written_bytes"),
                seconds,
                megabytes / seconds / nodes.size());
    }

    void restoreBackup(List<NodeAddress> nodes) throws IOException, InterruptedException {
        double megabytesPerNode = fetchMegabytes("record_bytes") * Member.RACK_COUNT / nodes.size();
        long startNanos = System.nanoTime();
        Commands.run(createCommand("restore", "--from=" + location, "--host=" + nodes.getFirst()));
        double seconds = getSecondsSince(startNanos);
        System.out.printf(
                "Restore of %,.0f MB per node in %.1f s, verifying included: %.0f MB/s per node%n",
                megabytesPerNode, seconds, megabytesPerNode / seconds);
    }

    void pruneBackups() throws IOException, InterruptedException {
        Commands.run(createCommand("prune", "--from=" + location, "--keep=1"));
    }

    List<JsonElement> listBackups() throws IOException, InterruptedException {
        String output = Commands.run(createCommand("list", "--from=" + location, "--json"));
        return JsonParser.parseString(output.lines().toList().getLast())
                .getAsJsonArray()
                .asList();
    }

    private double fetchMegabytes(String field) throws IOException, InterruptedException {
        return listBackups().getLast().getAsJsonObject().get(field).getAsDouble() / 1e6;
    }

    private static double getSecondsSince(long startNanos) {
        return (double) (System.nanoTime() - startNanos) / 1e9;
    }

    /** The command shares the generator's cores, where the start of a JVM would count as server latency. */
    private static List<String> createCommand(String... arguments) {
        return Stream.concat(Stream.of("chrt", "--idle", "0", Commands.getLauncher(), "backup"), Stream.of(arguments))
                .toList();
    }
}
