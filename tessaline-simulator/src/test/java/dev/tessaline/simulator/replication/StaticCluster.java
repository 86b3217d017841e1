package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.LoadFence;
import dev.tessaline.core.replication.context.PurgeFence;
import dev.tessaline.core.replication.context.ReplicationContext;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.replication.replica.Replica;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.update.KeyUpdateCodec;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import dev.tessaline.simulator.environment.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Coordinators and replicas on the simulated network. The test itself sets membership, range states and purge fences. */
final class StaticCluster {
    private static final Duration POLL_INTERVAL = Duration.ofNanos(100_000);

    final Simulation simulation = new Simulation(1);
    final List<TestNode> nodes = new ArrayList<>();

    /** No node is ever reported DOWN, so the coordinator has to cope by itself. */
    final TestClusterView view = new TestClusterView(0);

    /** Creates {@code nodeCount} nodes in alternating racks. The first three own the whole ring. */
    StaticCluster(int nodeCount) {
        for (int index = 0; index < nodeCount; index++) {
            SimulatedHost host = simulation.addHost("n" + index);
            Member member = view.addMember(host.getName(), host.getAddress(), NodeState.NORMAL, 4);
            nodes.add(new TestNode(host, member));
        }
        nodes.subList(0, Member.RACK_COUNT)
                .forEach(node -> node.publishState(TokenRange.ALL, new ReplicaState(Role.OWNER, true, getGenesis())));
    }

    RangeDescriptor getGenesis() {
        return new RangeDescriptor(
                nodes.stream()
                        .limit(Member.RACK_COUNT)
                        .map(node -> Entry.createGenesis(node.member.id()))
                        .toList(),
                List.of());
    }

    /** Returns the latency of a request, at a finer resolution than {@link Simulation#runUntil} has. */
    Duration awaitCompletion(CompletableFuture<?> result) {
        Duration elapsed = Duration.ZERO;
        for (; !result.isDone() && elapsed.toSeconds() < 5; elapsed = elapsed.plus(POLL_INTERVAL)) {
            simulation.runFor(POLL_INTERVAL);
        }
        assertThat(result).isDone();
        return elapsed;
    }

    <T> T awaitResult(CompletableFuture<T> result) {
        awaitCompletion(result);
        return result.join();
    }

    RequestException.Kind awaitFailure(CompletableFuture<?> result) {
        awaitCompletion(result);
        return ((RequestException) result.exceptionNow()).getKind();
    }

    final class TestNode implements PurgeFence {
        final SimulatedHost host;
        final Member member;
        final Coordinator coordinator;
        final LoadFence loadFence = new LoadFence();
        final ReservationFence reservationFence;
        /** Decides each reservation of room for a value above 1 KiB. */
        Consumer<Completion> reservationHandler = completion -> completion.onComplete(null);

        private final Environment environment;
        long replicatedRound;
        long purgedRound;

        /** Replaces the time of the host, unless it is unknown. */
        TimeBounds fixedTime = TimeBounds.UNKNOWN;

        private final PublishedRanges ranges = new PublishedRanges();
        private final IntervalMap<ReplicaState> states = new IntervalMap<>(ReplicaState.NONE);

        TestNode(SimulatedHost host, Member member) {
            this.host = host;
            this.member = member;
            SimulatedProcess process = host.startProcess(1);
            process.getLocalProcess().setIdentity(1, member.id(), 1);
            SimulatedLoop loop = process.getDataLoops().getFirst();
            environment = loop.environment();
            reservationFence = new ReservationFence(process.getMetadataStore());
            var context = new ReplicationContext(
                    ReplicationSettings.DEFAULT,
                    process.getLocalProcess(),
                    view,
                    () -> fixedTime.isKnown() ? fixedTime : host.getUnsynchronizedTime(),
                    ranges,
                    this,
                    loadFence,
                    reservationFence,
                    new RequestHealth());
            var replica = new Replica(context, environment, loop.dispatcher(), loop.store());
            coordinator = new Coordinator(
                    context, environment, loop.transport(), loop.dispatcher(), replica, KeyUpdateCodec.INSTANCE);
        }

        <T> CompletableFuture<T> startRequest(Consumer<ClientCall<T>> request) {
            return startRequest(ReplicationSettings.DEFAULT.requestTimeout(), request);
        }

        <T> CompletableFuture<T> startRequest(Duration timeout, Consumer<ClientCall<T>> request) {
            CompletableFuture<T> result = new CompletableFuture<>();
            request.accept(
                    new SimulatedCall<T>(
                            environment, timeout, 1024, Callback.of(result::complete, result::completeExceptionally)) {
                        @Override
                        public boolean canPostponeDeadline() {
                            return true;
                        }

                        @Override
                        public void reserveReadBytes(int valueBytes, Completion completion) {
                            super.reserveReadBytes(valueBytes, _ -> reservationHandler.accept(completion));
                        }
                    });
            return result;
        }

        void publishState(TokenRange range, ReplicaState state) {
            states.put(range, state);
            ranges.publish(states.createSnapshot(Function.identity()));
        }

        CompletableFuture<String> get(Key key) {
            return this.<VersionedValue>startRequest(call -> coordinator.get(key, call))
                    .thenApply(value -> value == null ? null : new String(value.value(), StandardCharsets.UTF_8));
        }

        CompletableFuture<WriteResult> set(Key key, String value) {
            return set(key, value, VersionedValue.NO_EXPIRY);
        }

        CompletableFuture<WriteResult> set(Key key, String value, long expiresAtMillis) {
            return startRequest(callback -> coordinator.set(
                    key, value.getBytes(StandardCharsets.UTF_8), Expiry.ofUnixTime(expiresAtMillis), callback));
        }

        CompletableFuture<WriteResult> setNewer(Key key, long eventTimeMillis, String value) {
            return setNewer(key, new EventTimeWrite(eventTimeMillis, value.getBytes(StandardCharsets.UTF_8)));
        }

        CompletableFuture<WriteResult> setNewer(Key key, EventTimeWrite report) {
            return startRequest(callback -> coordinator.setNewer(key, report, callback));
        }

        CompletableFuture<WriteResult> delete(Key key) {
            return startRequest(callback -> coordinator.delete(key, callback));
        }

        /** Puts a record on this node's disk only, as a write that reached no other replica would. */
        void plantRecord(Key key, long timestampMicros, String value) {
            byte[] bytes = value == null ? null : value.getBytes(StandardCharsets.UTF_8);
            host.getDisk()
                    .mergeRecord(new KeyedValue(
                            key, new VersionedValue(new Version(timestampMicros, 1), bytes, VersionedValue.NO_EXPIRY)));
        }

        VersionedValue getStoredRecord(Key key) {
            return host.getDisk().getImage().getValue(key);
        }

        @Override
        public long getReplicatedRound(long token) {
            return replicatedRound;
        }

        @Override
        public long getCatchUpRound(long token) {
            return Long.MAX_VALUE;
        }

        @Override
        public long getPurgedRound(long token) {
            return purgedRound;
        }
    }
}
