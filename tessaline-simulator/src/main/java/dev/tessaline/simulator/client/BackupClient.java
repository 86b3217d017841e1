package dev.tessaline.simulator.client;

import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.backup.RangeReader;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.simulator.check.ReplicaMonitor;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reads random ranges as a backup does, and checks that each has every write that was acknowledged before its read began. */
public final class BackupClient {
    private static final int MAX_INTERVAL_MILLIS = 1000;

    /** The command line gives up on a stuck task after this time. */
    private static final Duration TASK_TIMEOUT = Duration.ofSeconds(60);

    private final NodeRegistry nodes;
    private final ReplicaMonitor monitor;
    private final List<Key> keys;
    private final RandomGenerator random;
    private final ContendedBackupClient contendedBackups;
    private boolean stopped;
    private long checkedRangeCount;

    BackupClient(NodeRegistry nodes, ReplicaMonitor monitor, List<Key> keys, Map<Key, BackedUpKey> histories) {
        this.nodes = nodes;
        this.monitor = monitor;
        this.keys = keys;
        this.random = nodes.getSimulation().createRandom();
        this.contendedBackups = new ContendedBackupClient(nodes, histories);
        nodes.addObserver(contendedBackups);
    }

    /** Starts no further read. Those in progress are still checked. */
    public void stop() {
        stopped = true;
        contendedBackups.stop();
    }

    public long getCheckedContendedKeyCount() {
        return contendedBackups.getCheckedKeyCount();
    }

    public long getCheckedRangeCount() {
        return checkedRangeCount;
    }

    void startNextRead() {
        if (stopped) {
            return;
        }
        List<SimulatedNode> members = nodes.getRunningMembers();
        if (!members.isEmpty()) {
            SimulatedNode node = members.get(random.nextInt(members.size()));
            BackupService service = node.getNode().getBackupService();
            EventLoop loop = node.getHost().getProcess().getControlLoop().eventLoop();
            loop.execute(() -> readRandomRange(service, loop));
        }
        nodes.getSimulation().getScheduler().schedule(drawInterval(), this::startNextRead);
    }

    private Duration drawInterval() {
        return Duration.ofMillis(random.nextInt(MAX_INTERVAL_MILLIS));
    }

    private void readRandomRange(BackupService service, EventLoop loop) {
        List<TokenRange> ranges = service.getVotingRanges().getRanges();
        if (ranges.isEmpty()) {
            return;
        }
        TokenRange range = ranges.get(random.nextInt(ranges.size()));
        Map<Key, ReplicaMonitor.Request> requests = new LinkedHashMap<>();
        keys.stream()
                .filter(key -> range.contains(key.getToken()))
                .forEach(key -> requests.put(key, monitor.beginRequest(key)));
        RangeReader reader = service.openReader(range);
        loop.schedule(TASK_TIMEOUT, reader::close);
        // A real scan takes seconds, in which the range may move away.
        Duration scanDelay =
                random.nextBoolean() ? Duration.ZERO : drawInterval().multipliedBy(3);
        reader.catchUp(
                () -> {},
                Completions.continueWith(
                        _ -> reader.close(), () -> loop.schedule(scanDelay, () -> checkPages(reader, null, requests))));
    }

    private void checkPages(RangeReader reader, @Nullable Key afterKey, Map<Key, ReplicaMonitor.Request> requests) {
        Consumer<Page<KeyedValue>> onPage = page -> {
            for (KeyedValue record : page.items()) {
                ReplicaMonitor.Request request = requests.remove(record.key());
                if (request != null) {
                    request.checkBackedUpValue(record.value().isPlaceholder() ? null : record.value());
                }
            }
            if (page.complete()) {
                requests.values().forEach(request -> request.checkBackedUpValue(null));
                checkedRangeCount++;
                reader.close();
            } else {
                checkPages(reader, page.items().getLast().key(), requests);
            }
        };
        reader.scanRecords(afterKey, Callback.of(onPage, _ -> reader.close()));
    }
}
