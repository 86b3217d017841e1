package dev.tessaline.server.admin;

import dev.tessaline.core.proxy.Proxy;
import dev.tessaline.server.monitoring.PrometheusMetrics;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** The content of each HTTP path of a proxy. Thread-safe. */
public final class ProxyHttpRoutes implements HttpServer.ContentSource {
    private final Proxy proxy;
    private final BooleanSupplier isWarmingUp;
    private final Executor controlLoop;
    private final PrometheusMetrics metrics;
    private volatile boolean draining;

    public ProxyHttpRoutes(Proxy proxy, BooleanSupplier isWarmingUp, Executor controlLoop, PrometheusMetrics metrics) {
        this.proxy = proxy;
        this.isWarmingUp = isWarmingUp;
        this.controlLoop = controlLoop;
        this.metrics = metrics;
        metrics.registerGauge(
                "proxy_ready",
                "1 if /ready of this proxy answers 200",
                () -> findReadinessProblem().isEmpty() ? 1 : 0);
    }

    /** Makes {@code /ready} fail from now on. */
    public void startDraining() {
        draining = true;
    }

    @Override
    public CompletionStage<HttpContent> getContent(String path, Executor httpLoop) {
        return switch (path) {
            case "/ready" -> CompletableFuture.supplyAsync(this::getReadiness, controlLoop);
            case "/metrics" ->
                metrics.formatMetrics(controlLoop, httpLoop)
                        .thenApply(
                                text -> new HttpContent(HttpResponseStatus.OK, PrometheusMetrics.CONTENT_TYPE, text));
            default ->
                CompletableFuture.completedStage(
                        HttpContent.ofText(HttpResponseStatus.NOT_FOUND, "a proxy serves /ready and /metrics"));
        };
    }

    private Optional<String> findReadinessProblem() {
        if (draining) {
            return Optional.of("stopping");
        }
        return proxy.findReadinessProblem().or(() -> Optional.of("warming up").filter(_ -> isWarmingUp.getAsBoolean()));
    }

    private HttpContent getReadiness() {
        return findReadinessProblem()
                .map(problem -> HttpContent.ofText(HttpResponseStatus.SERVICE_UNAVAILABLE, problem))
                .orElseGet(() -> HttpContent.ofText(HttpResponseStatus.OK, "ready"));
    }
}
