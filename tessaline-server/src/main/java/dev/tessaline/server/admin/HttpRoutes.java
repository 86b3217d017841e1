package dev.tessaline.server.admin;

import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.readiness.Readiness;
import dev.tessaline.server.monitoring.PrometheusMetrics;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;

/** The content of each HTTP path. No path changes anything or returns a key or a value. Thread-safe. */
public final class HttpRoutes implements HttpServer.ContentSource {
    private static final String CHECK_STOP_PREFIX = "/check-stop/";

    private final NodeAdmin admin;
    private final Readiness readiness;
    private final Executor controlLoop;
    private final PrometheusMetrics metrics;
    private volatile boolean draining;

    public HttpRoutes(NodeAdmin admin, Readiness readiness, Executor controlLoop, PrometheusMetrics metrics) {
        this.admin = admin;
        this.readiness = readiness;
        this.controlLoop = controlLoop;
        this.metrics = metrics;
        metrics.registerGauge(
                "ready", "1 if /ready answers 200", () -> findReadinessProblem().isEmpty() ? 1 : 0);
    }

    /** Makes {@code /ready} fail from now on, so that load balancers stop sending clients. */
    public void startDraining() {
        draining = true;
    }

    @Override
    public CompletionStage<HttpContent> getContent(String path, Executor httpLoop) {
        return switch (path) {
            case "/ready" -> CompletableFuture.supplyAsync(this::getReadiness, controlLoop);
            case "/status" -> collectStatus().thenApplyAsync(HttpRoutes::formatStatus, httpLoop);
            case "/check-stop" -> checkStop(admin.getLocalName());
            case String _
            when path.startsWith(CHECK_STOP_PREFIX) -> checkStop(path.substring(CHECK_STOP_PREFIX.length()));
            case "/metrics" ->
                metrics.formatMetrics(controlLoop, httpLoop)
                        .thenApply(
                                text -> new HttpContent(HttpResponseStatus.OK, PrometheusMetrics.CONTENT_TYPE, text));
            default -> CompletableFuture.completedStage(StatusPage.getContent(path));
        };
    }

    private Optional<String> findReadinessProblem() {
        return draining ? Optional.of("stopping") : readiness.findProblem();
    }

    private HttpContent getReadiness() {
        String warning = readiness.findWarning().map("; "::concat).orElse("");
        return findReadinessProblem()
                .map(problem -> HttpContent.ofText(HttpResponseStatus.SERVICE_UNAVAILABLE, problem + warning))
                .orElseGet(() -> HttpContent.ofText(HttpResponseStatus.OK, "ready" + warning));
    }

    private CompletionStage<ClusterStatus> collectStatus() {
        CompletableFuture<ClusterStatus> status = new CompletableFuture<>();
        controlLoop.execute(() -> admin.getStatus(status::complete));
        return status;
    }

    private CompletionStage<HttpContent> checkStop(String names) {
        CompletableFuture<HttpContent> content = new CompletableFuture<>();
        controlLoop.execute(() -> {
            try {
                admin.checkStop(
                        List.of(names.split(",", -1)),
                        check -> content.complete(formatJson(
                                check.safe() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE, check)));
            } catch (AdminException refusal) {
                content.complete(
                        HttpContent.ofText(HttpResponseStatus.BAD_REQUEST, String.valueOf(refusal.getMessage())));
            }
        });
        return content;
    }

    private static HttpContent formatStatus(ClusterStatus status) {
        return formatJson(HttpResponseStatus.OK, StatusDocument.of(status));
    }

    private static HttpContent formatJson(HttpResponseStatus code, Object document) {
        return new HttpContent(code, "application/json", Json.encodeDocument(document) + "\n");
    }
}
