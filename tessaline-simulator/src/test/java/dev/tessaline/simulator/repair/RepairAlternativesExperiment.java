package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.Role;
import dev.tessaline.core.repair.RepairSettings;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.Simulation;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Prints the figures of journal/repair.md. It is not part of the suite: run it with {@code -Dtest=}. */
class RepairAlternativesExperiment {
    private static final int KEY_COUNT = 500_000;
    private static final int MISSED_KEY_COUNT = 2500;
    private static final int WRITES_PER_SECOND = 11_250;
    private static final byte[] VALUE = new byte[512];

    private long writeCount;

    /** Three replicas under one repair method. The last one has the outages. */
    interface Method {
        void store(int replicaIndex, KeyedValue record);

        default void recordMiss(KeyedValue record) {}

        default void beginOutage() {}

        void endOutage();
    }

    @Test
    void measureChangeCursors() {
        measureProduct("change cursors", false);
    }

    @Test
    void measureBlockHashes() {
        measureProduct("block hashes on demand", true);
    }

    @Test
    void measureHashTrees() {
        for (int depth = 3; depth <= 5; depth++) {
            Simulation simulation = new Simulation(1);
            List<HashTreeRepair> trees = createTrees(simulation, depth);
            boolean[] running = {true};
            trees.getFirst()
                    .host
                    .getProcess()
                    .getControlLoop()
                    .eventLoop()
                    .scheduleRepeatedly(Duration.ofMillis(400), () -> {
                        for (int index = 0; index < 6 && running[0]; index++) {
                            trees.get(index / 2).pullFrom(trees.get((index / 2 + 1 + index % 2) % 3));
                        }
                    });
            measure(
                    "hash tree, %d leaves".formatted(1 << (4 * depth)),
                    simulation,
                    trees.stream().map(tree -> tree.host).toList(),
                    new Method() {
                        @Override
                        public void store(int replicaIndex, KeyedValue record) {
                            trees.get(replicaIndex).mergeRecord(record);
                        }

                        @Override
                        public void beginOutage() {
                            running[0] = false;
                        }

                        @Override
                        public void endOutage() {
                            trees.get(2).pullFrom(trees.get(0));
                            trees.get(2).pullFrom(trees.get(1));
                        }
                    });
        }
    }

    @Test
    void measureHints() {
        Simulation simulation = new Simulation(1);
        List<HashTreeRepair> nodes = createTrees(simulation, 0);
        List<KeyedValue> hints = new ArrayList<>();
        measure("hints", simulation, nodes.stream().map(node -> node.host).toList(), new Method() {
            @Override
            public void store(int replicaIndex, KeyedValue record) {
                nodes.get(replicaIndex).mergeRecord(record);
            }

            @Override
            public void recordMiss(KeyedValue record) {
                hints.add(record);
            }

            @Override
            public void endOutage() {
                while (!hints.isEmpty()) {
                    List<KeyedValue> batch = hints.subList(0, Math.min(1000, hints.size()));
                    nodes.get(0)
                            .rpc
                            .call(
                                    HashTreeRepair.REPLAY_HINTS,
                                    nodes.get(2).host.getAddress(),
                                    new HashTreeRepair.Items<>(batch),
                                    Duration.ofSeconds(1),
                                    (_, _) -> {},
                                    () -> {});
                    batch.clear();
                }
            }
        });
    }

    private static List<HashTreeRepair> createTrees(Simulation simulation, int depth) {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new HashTreeRepair(simulation.addHost("host" + id), id, depth))
                .toList();
    }

    private void measureProduct(String name, boolean copied) {
        RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairSettings.DEFAULT);
        Replica[] replicas = {cluster.addReplica(), cluster.addReplica(), cluster.addReplica()};
        RepairOnlyCluster.setVotingOwners(TokenRange.ALL, replicas);
        measure(
                name,
                cluster.simulation,
                Stream.of(replicas).map(replica -> replica.host).toList(),
                new Method() {
                    @Override
                    public void store(int replicaIndex, KeyedValue record) {
                        replicas[replicaIndex].host.getDisk().mergeRecord(record);
                    }

                    @Override
                    public void beginOutage() {
                        Stream.of(replicas)
                                .forEach(replica -> replica.setState(
                                        TokenRange.ALL, RepairOnlyCluster.createState(Role.OWNER, false)));
                        replicas[2].host.crash();
                        if (copied) {
                            replicas[2]
                                    .host
                                    .getDisk()
                                    .restoreCopy(replicas[2].host.getDisk().getImage());
                        }
                    }

                    @Override
                    public void endOutage() {
                        replicas[2].restart();
                        RepairOnlyCluster.TransferResult first = replicas[2].startTransfer(replicas[0], RangeSet.ALL);
                        replicas[2].mergeSnapshot(replicas[1]);
                        first.waitForMergedRanges();
                    }
                });
    }

    private void measure(String name, Simulation simulation, List<SimulatedHost> hosts, Method method) {
        writeEverywhere(simulation, method, KEY_COUNT);
        simulation.runFor(Duration.ofSeconds(10));
        printCost(
                name + ", 112,500 writes in 10 s",
                simulation,
                hosts,
                () -> writeEverywhere(simulation, method, 10 * WRITES_PER_SECOND));
        for (int writesPerKey : List.of(1, 20)) {
            simulation.runFor(Duration.ofSeconds(5));
            method.beginOutage();
            for (int index = 0; index < writesPerKey * MISSED_KEY_COUNT; index++) {
                KeyedValue record = createRecord(index % MISSED_KEY_COUNT);
                method.store(0, record);
                method.store(1, record);
                method.recordMiss(record);
            }
            simulation.runFor(Duration.ofSeconds(5));
            printCost(name + ", outage with %d writes per key".formatted(writesPerKey), simulation, hosts, () -> {
                method.endOutage();
                simulation.runFor(Duration.ofSeconds(5));
            });
            assertThat(hosts.get(2)
                            .getDisk()
                            .getImage()
                            .getRecords()
                            .equals(hosts.get(0).getDisk().getImage().getRecords()))
                    .isTrue();
        }
    }

    /** Each replica makes a write durable at its own time within 2 ms. */
    private void writeEverywhere(Simulation simulation, Method method, int count) {
        RandomGenerator random = simulation.createRandom();
        for (int index = 0; index < count; index++) {
            KeyedValue record = createRecord(index);
            IntStream.range(0, 3)
                    .forEach(replicaIndex -> simulation
                            .getScheduler()
                            .schedule(
                                    Duration.ofNanos(random.nextInt(2_000_000)),
                                    () -> method.store(replicaIndex, record)));
            simulation.runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
        }
    }

    private KeyedValue createRecord(int keyIndex) {
        writeCount++;
        return new KeyedValue(
                RepairOnlyCluster.createKey(keyIndex),
                new VersionedValue(new Version(writeCount, writeCount), VALUE, 0));
    }

    private static void printCost(String name, Simulation simulation, List<SimulatedHost> hosts, Runnable phase) {
        LongSupplier readCount = () -> hosts.stream()
                .mapToLong(host -> host.getDisk().getReadRecordCount())
                .sum();
        long startReadCount = readCount.getAsLong();
        simulation.getNetwork().getTraffic().reset();
        phase.run();
        System.out.printf(
                "%s: %,d storage reads, %,d bytes sent%n",
                name,
                readCount.getAsLong() - startReadCount,
                simulation.getNetwork().getTraffic().getByteCount());
    }
}
