package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.core.ring.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Acts as the health check of a load balancer: new requests go to the nodes that have answered the last poll of {@code
 * /ready} within the polling interval. Thread-safe.
 */
final class HealthChecker implements AutoCloseable {
    private final RespDriver driver;
    private final Duration interval;
    private final Thread thread;
    private volatile List<NodeAddress> nodes;

    HealthChecker(RespDriver driver, Duration interval, List<NodeAddress> nodes) {
        this.driver = driver;
        this.interval = interval;
        this.nodes = nodes;
        this.thread = Thread.ofPlatform().daemon().unstarted(this::pollNodes);
    }

    void start() {
        thread.start();
    }

    void setNodes(List<NodeAddress> newNodes) {
        nodes = newNodes;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void pollNodes() {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            while (true) {
                long startNanos = System.nanoTime();
                List<NodeAddress> readyNodes = findReadyNodes(executor, nodes);
                if (!readyNodes.isEmpty()) {
                    driver.setHosts(readyNodes);
                }
                Thread.sleep(interval.minusNanos(System.nanoTime() - startNanos));
            }
        } catch (InterruptedException _) {
            // The scenario has ended.
        }
    }

    private List<NodeAddress> findReadyNodes(ExecutorService executor, List<NodeAddress> candidates)
            throws InterruptedException {
        List<Callable<Boolean>> polls = candidates.stream()
                .<Callable<Boolean>>map(node -> () -> NodeHttp.isReady(node))
                .toList();
        List<Future<Boolean>> results = executor.invokeAll(polls, interval.toNanos(), TimeUnit.NANOSECONDS);
        List<NodeAddress> readyNodes = new ArrayList<>();
        for (int index = 0; index < candidates.size(); index++) {
            Future<Boolean> result = results.get(index);
            if (result.state() == Future.State.SUCCESS && result.resultNow()) {
                readyNodes.add(candidates.get(index));
            }
        }
        return readyNodes;
    }
}
