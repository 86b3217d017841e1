package dev.tessaline.simulator.client;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.WallClockRange;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts requests on keys that mix SETNEWER with DEL, expiry and restores, and checks each with a {@link ReportChecker}. */
public final class ReportClient {
    private final WallClockRange clocks;
    private final StoredExpiryChecker storedExpiries;
    private final Connections connections;
    private final Map<Key, ReportChecker> checkers = new HashMap<>();

    ReportClient(NodeRegistry nodes, Connections connections) {
        this.clocks = nodes.getSimulation().getWallClockRange();
        this.storedExpiries = new StoredExpiryChecker(nodes);
        this.connections = connections;
    }

    /** Sends a SETNEWER, with a relative expiry unless {@code timeToLiveMillis} is 0. Equal arguments repeat a report. */
    public Call startReport(SimulatedNode coordinator, Key key, long eventTimeMillis, long timeToLiveMillis) {
        Expiry expiry = timeToLiveMillis == 0 ? Expiry.NONE : Expiry.ofTimeToLive(timeToLiveMillis);
        EventTimeWrite report = new EventTimeWrite(eventTimeMillis, new byte[1], expiry);
        Call call = new Call(HistoryChecker.ABSENT);
        // Only the hash that orders reports with equal event times, which is unspecified, comes from the product.
        Version version =
                new Version(eventTimeMillis * 1000, report.toRecord(0).version().writeId());
        ReportChecker checker = getChecker(key);
        Consumer<WriteResult> check = checker.beginReport(version, report.value(), timeToLiveMillis);
        if (checker.hasReadReport()) {
            check = check.andThen(_ -> storedExpiries.recordAcknowledgement(key, version));
        }
        connections.announceReportRestore(key);
        connections.sendRequest(
                coordinator, call, (service, callback) -> service.setNewer(key, report, callback), check);
        return call;
    }

    public Call startRestore(SimulatedNode coordinator, Key key, long eventTimeMillis) {
        EventTimeWrite report = new EventTimeWrite(eventTimeMillis, new byte[] {ReportChecker.RESTORED_VALUE});
        Call call = new Call(HistoryChecker.ABSENT);
        Consumer<Boolean> check = getChecker(key).beginRestore();
        connections.announceReportRestore(key);
        connections.sendRequest(
                coordinator, call, (service, callback) -> service.restoreReport(key, report, callback), check);
        return call;
    }

    public Call startDelete(SimulatedNode coordinator, Key key) {
        Call call = new Call(HistoryChecker.ABSENT);
        Consumer<WriteResult> check = getChecker(key).beginDelete(call);
        connections.sendRequest(coordinator, call, (service, callback) -> service.delete(key, callback), check);
        return call;
    }

    /** Sends a GET. The value id of the call becomes the low bits of the event time that it finds. */
    public Call startGet(SimulatedNode coordinator, Key key) {
        Call call = new Call(HistoryChecker.ABSENT);
        Consumer<@Nullable VersionedValue> check = getChecker(key).beginRead();
        Consumer<@Nullable VersionedValue> checkStoredExpiry = storedExpiries.beginRead(key);
        connections.<@Nullable VersionedValue>sendRequest(
                coordinator, call, (service, callback) -> service.get(key, callback), value -> {
                    check.accept(value);
                    checkStoredExpiry.accept(value);
                    if (value != null) {
                        call.setValueId((int) value.getEventTimeMillis().orElseThrow());
                    }
                });
        return call;
    }

    private ReportChecker getChecker(Key key) {
        return checkers.computeIfAbsent(key, _ -> new ReportChecker(key, clocks));
    }
}
