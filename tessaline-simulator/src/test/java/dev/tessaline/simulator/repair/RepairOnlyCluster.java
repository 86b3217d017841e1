package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.transfer.RangeTransfer;
import dev.tessaline.core.repair.RepairService;
import dev.tessaline.core.repair.purge.PromiseCloser;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hosts that run nothing but a {@link RepairService}. The test plays the ownership protocol and the clients. */
final class RepairOnlyCluster {
    static final int VALUE_BYTES = 200;
    static final RepairSettings SETTINGS = new RepairSettings(
            new RepairSettings.Streaming(8192, 16_384, Long.MAX_VALUE, 128, 4, 1_000_000, Duration.ofSeconds(5)),
            new RepairSettings.Polling(Duration.ofMillis(200), 16_384),
            new RepairSettings.Purging(Duration.ofSeconds(2), Duration.ofSeconds(5), Duration.ofSeconds(1), 64));

    final Simulation simulation;
    private final RepairSettings settings;
    private final TestClusterView view = new TestClusterView(0);
    private final List<Replica> allReplicas = new ArrayList<>();
    private FeatureLevel featureLevel = FeatureLevel.LATEST;
    private long writeCount;

    RepairOnlyCluster(long seed, RepairSettings settings) {
        this.simulation = new Simulation(seed);
        this.settings = settings;
    }

    /** One host, with range states that survive its restarts. */
    final class Replica {
        final NodeId id = new NodeId(view.getMembers().size() + 1L);
        final SimulatedHost host = simulation.addHost("replica" + id.value());
        private final IntervalMap<ReplicaState> states = new IntervalMap<>(ReplicaState.NONE);
        private PublishedRanges publishedRanges = new PublishedRanges();
        final RequestHealth requestHealth = new RequestHealth();
        /** Stands for the coordinator. By default each read succeeds and changes nothing. */
        PromiseCloser.KeyReader keyReader = (_, completion) -> completion.onComplete(null);

        RepairService service = startProcess();

        void setState(TokenRange range, ReplicaState state) {
            states.put(range, state);
            publishedRanges.publish(states.createSnapshot(Function.identity()));
        }

        void restart() {
            host.crash();
            service = startProcess();
        }

        NavigableMap<Key, VersionedValue> getRecords() {
            return host.getDisk().getImage().getRecords();
        }

        long getCount(String counterName) {
            return host.getMetrics().getCount(counterName);
        }

        TransferResult startTransfer(Replica source, RangeSet ranges) {
            TransferResult result = new TransferResult(ranges);
            result.transfer = service.getRangeTransfer().mergeSnapshot(source.id, ranges, result);
            return result;
        }

        void mergeSnapshot(Replica source) {
            assertThat(startTransfer(source, RangeSet.ALL).waitForMergedRanges())
                    .isEqualTo(RangeSet.ALL);
        }

        private RepairService startProcess() {
            SimulatedProcess process = host.startProcess(0);
            process.getLocalProcess().setIdentity(1, id, 1);
            process.getLocalProcess().setFeatureLevel(featureLevel);
            SimulatedLoop loop = process.getControlLoop();
            publishedRanges = new PublishedRanges();
            publishedRanges.publish(states.createSnapshot(Function.identity()));
            RepairService started = new RepairService(
                    settings,
                    loop.environment(),
                    process.getLocalProcess(),
                    new Rpc(loop.environment(), loop.transport(), loop.dispatcher()),
                    view,
                    host::getUnsynchronizedTime,
                    publishedRanges,
                    new RepairService.Storage(
                            loop.store(),
                            process.getMetadataStore(),
                            action -> loop.eventLoop().schedule(Duration.ZERO, action),
                            host.getDisk().inspect()),
                    requestHealth);
            started.start((key, completion) -> keyReader.readKey(key, completion));
            return started;
        }
    }

    /** Accepts any source that is an owner. */
    final class TransferResult implements RangeTransfer.Listener {
        private final RangeSet ranges;
        Cancellable transfer = () -> {};
        RangeSet merged = RangeSet.EMPTY;
        RangeSet rejected = RangeSet.EMPTY;

        private TransferResult(RangeSet ranges) {
            this.ranges = ranges;
        }

        RangeSet waitForMergedRanges() {
            waitUntil(
                    "the transfer has an outcome", () -> merged.union(rejected).equals(ranges));
            return merged;
        }

        @Override
        public MoveKind getPurpose() {
            return MoveKind.TAKEOVER;
        }

        @Override
        public boolean isValidSource(TokenRange range, ReplicaState state) {
            return state.role() == Role.OWNER;
        }

        @Override
        public void onMerged(RangeSet reported) {
            assertThat(merged.union(rejected).intersect(reported)).isEqualTo(RangeSet.EMPTY);
            merged = merged.union(reported);
        }

        @Override
        public void onRejected(RangeSet reported) {
            assertThat(merged.union(rejected).intersect(reported)).isEqualTo(RangeSet.EMPTY);
            rejected = rejected.union(reported);
        }
    }

    Replica addReplica() {
        Replica replica = new Replica();
        view.addMember(replica.host.getName(), replica.host.getAddress(), NodeState.NORMAL, 1);
        allReplicas.add(replica);
        return replica;
    }

    /** Sets the level of the running processes and of later ones. */
    void setFeatureLevel(FeatureLevel level) {
        featureLevel = level;
        allReplicas.forEach(
                replica -> replica.host.getProcess().getLocalProcess().setFeatureLevel(level));
    }

    static ReplicaState createState(Role role, boolean voting, Replica... owners) {
        List<Entry> entries =
                Stream.of(owners).map(owner -> Entry.createGenesis(owner.id)).toList();
        return new ReplicaState(
                role, voting, entries.isEmpty() ? RangeDescriptor.UNKNOWN : new RangeDescriptor(entries, List.of()));
    }

    static void setVotingOwners(TokenRange range, Replica... owners) {
        Stream.of(owners).forEach(owner -> owner.setState(range, createState(Role.OWNER, true, owners)));
    }

    static Key createKey(int index) {
        return Key.of("key:" + index);
    }

    Version createVersion() {
        long timestampMicros =
                SimulatedHost.START_WALL_TIME_MICROS + simulation.getScheduler().getTimeNanos() / 1000;
        return new Version(timestampMicros, ++writeCount);
    }

    /** Returns the record that a proposal for an absent key stores. {@code value} is null for a DEL. */
    VersionedValue createProposal(byte @Nullable [] value) {
        Version ballot = createVersion();
        var history = new ChangeHistory(Version.NONE, Version.NONE, List.of(new ChangeHistory.Change(ballot, null, 0)));
        return new VersionedValue(
                ballot,
                value,
                VersionedValue.NO_EXPIRY,
                new RecordExtension(
                        ballot, WriteInfo.ofBlindWrite(new Version(ballot.timestampMicros() - 1, 0)), history));
    }

    void writeValues(IntStream keyIndexes, Replica... replicas) {
        keyIndexes.forEach(index ->
                writeRecord(createKey(index), new VersionedValue(createVersion(), new byte[VALUE_BYTES], 0), replicas));
    }

    void writeTombstones(IntStream keyIndexes, Replica... replicas) {
        keyIndexes.forEach(
                index -> writeRecord(createKey(index), VersionedValue.createTombstone(createVersion()), replicas));
    }

    static void writeRecord(Key key, VersionedValue value, Replica... replicas) {
        Stream.of(replicas).forEach(replica -> replica.host.getDisk().mergeRecord(new KeyedValue(key, value)));
    }

    Duration waitUntil(String description, BooleanSupplier condition) {
        return simulation.runUntil(description, Duration.ofMinutes(10), condition);
    }
}
