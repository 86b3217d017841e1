package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.load.ValueCodec;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks, from listings of the data directories, that every key with a value has exactly one copy in each rack and that
 * the three copies have one version. It finds missing replicas, unrepaired ones, and copies left behind by a move.
 */
public final class ReplicaAudit {
    private static final int RACK_COUNT = LocalCluster.RACKS.size();
    private static final int MAX_EXAMPLE_COUNT = 5;

    private final Function<String, OptionalInt> keyParser;
    private final int[][] copyCounts;
    private final int[][] versionHashes;

    ReplicaAudit(int keyCount) {
        this(keyCount, ReplicaAudit::parseWorkloadKey);
    }

    private ReplicaAudit(int keyCount, Function<String, OptionalInt> keyParser) {
        this.keyParser = keyParser;
        copyCounts = new int[RACK_COUNT][keyCount];
        versionHashes = new int[RACK_COUNT][keyCount];
    }

    /** Audits a cluster whose nodes are all stopped; see {@link #verifyReplicas}. */
    public static int auditCluster(LocalCluster cluster, int keyCount) throws IOException, InterruptedException {
        return auditCluster(cluster, keyCount, ReplicaAudit::parseWorkloadKey);
    }

    /** Audits only the keys for which {@code keyParser} returns an index. */
    public static int auditCluster(LocalCluster cluster, int keyCount, Function<String, OptionalInt> keyParser)
            throws IOException, InterruptedException {
        ReplicaAudit audit = new ReplicaAudit(keyCount, keyParser);
        for (NodeProcess node : cluster.getNodes()) {
            List<String> command = List.of(
                    Commands.getLauncher(),
                    "inspect",
                    "--data-dir",
                    node.getDataDirectory().toString());
            Process process = Commands.createBuilder(command)
                    .redirectErrorStream(false)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            int rackIndex = LocalCluster.RACKS.indexOf(node.getRack());
            process.inputReader().lines().forEach(line -> audit.addRecord(rackIndex, line));
            if (process.waitFor() != 0) {
                throw new IOException("%s exited with code %d".formatted(command, process.exitValue()));
            }
        }
        return audit.verifyReplicas();
    }

    /** Adds one line of {@code tessaline inspect}: key, timestamp, write id and kind, separated by tabs. */
    void addRecord(int rackIndex, String line) {
        String[] fields = line.split("\t", -1);
        if (fields[3].equals("value")) {
            keyParser.apply(fields[0]).ifPresent(key -> {
                copyCounts[rackIndex][key]++;
                versionHashes[rackIndex][key] = Objects.hash(fields[1], fields[2]);
            });
        }
    }

    /** Returns the number of keys with a value; throws IllegalStateException if any is replicated wrongly. */
    int verifyReplicas() {
        int[] storedKeys = IntStream.range(0, copyCounts[0].length)
                .filter(key -> Stream.of(copyCounts).anyMatch(rackCounts -> rackCounts[key] > 0))
                .toArray();
        int[] wrongKeys =
                IntStream.of(storedKeys).filter(key -> !isReplicated(key)).toArray();
        if (wrongKeys.length > 0) {
            throw new IllegalStateException("%d of %d keys do not have three equal copies in distinct racks, such as %s"
                    .formatted(
                            wrongKeys.length,
                            storedKeys.length,
                            IntStream.of(wrongKeys)
                                    .limit(MAX_EXAMPLE_COUNT)
                                    .mapToObj(this::describeKey)
                                    .toList()));
        }
        return storedKeys.length;
    }

    private static OptionalInt parseWorkloadKey(String key) {
        return OptionalInt.of(ValueCodec.parseKey(key));
    }

    private boolean isReplicated(int key) {
        return IntStream.range(0, RACK_COUNT)
                .allMatch(rack -> copyCounts[rack][key] == 1 && versionHashes[rack][key] == versionHashes[0][key]);
    }

    private String describeKey(int key) {
        return IntStream.range(0, RACK_COUNT)
                .mapToObj(rack -> "%s: %d copies, version hash %08x"
                        .formatted(LocalCluster.RACKS.get(rack), copyCounts[rack][key], versionHashes[rack][key]))
                .collect(Collectors.joining("; ", "key " + key + " (", ")"));
    }
}
