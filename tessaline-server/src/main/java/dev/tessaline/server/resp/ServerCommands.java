package dev.tessaline.server.resp;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServerState;
import dev.tessaline.server.resp.diagnostics.SlowLog;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.ClientLibrary;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The commands that describe or administer this node. */
final class ServerCommands {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final int MAX_ADMIN_COMMAND_BYTES = 256 << 10;
    private static final Set<String> ALL_SECTIONS = Set.of("all", "default", "everything");
    /** The Redis settings that tools ask for, with the values that describe this server's behavior. */
    private static final List<Map.Entry<String, String>> CONFIGURATION = List.of(
            Map.entry("save", ""),
            Map.entry("appendonly", "yes"),
            Map.entry("appendfsync", "always"),
            Map.entry("databases", "1"),
            Map.entry("slowlog-log-slower-than", Long.toString(TimeUnit.MICROSECONDS.convert(SlowLog.THRESHOLD))),
            Map.entry("slowlog-max-len", Integer.toString(SlowLog.MAX_ENTRY_COUNT)),
            Map.entry("maxmemory-policy", "noeviction"),
            Map.entry("cluster-require-full-coverage", "no"),
            Map.entry("proto-max-bulk-len", Integer.toString(VersionedValue.MAX_VALUE_BYTES)));

    private final ServerState server;
    private final AdminHandler adminHandler;
    private final NodeStatistics statistics;
    private final long startNanos;

    ServerCommands(ServerState server, AdminHandler adminHandler, NodeStatistics statistics) {
        this.server = server;
        this.adminHandler = adminHandler;
        this.statistics = statistics;
        this.startNanos = server.getClock().getTimeNanos();
    }

    private record Section(String title, List<String> fields) {
        String format() {
            return "# " + title + "\r\n" + String.join("\r\n", fields) + "\r\n";
        }
    }

    List<Command> getCommands() {
        return List.of(
                new Command("info", -1, this::runInfo),
                new Command("dbsize", 1, this::runDbSize),
                new Command("time", 1, this::runTime),
                new Command("tessaline", -2, Command.Category.ADMIN, this::runAdminCommand),
                Command.createContainer("config", List.of(new Command("get", -3, this::runConfigGet))));
    }

    private void runInfo(Request request) {
        List<String> requested = IntStream.range(1, request.getArgumentCount())
                .mapToObj(request::getKeyword)
                .toList();
        boolean all = requested.isEmpty() || requested.stream().anyMatch(ALL_SECTIONS::contains);
        request.complete(Reply.ofVerbatim(getSections().stream()
                .filter(section -> all || requested.contains(section.title.toLowerCase(Locale.ROOT)))
                .map(Section::format)
                .collect(Collectors.joining("\r\n"))));
    }

    private List<Section> getSections() {
        long uptimeSeconds = TimeUnit.NANOSECONDS.toSeconds(server.getClock().getTimeNanos() - startNanos);
        Runtime runtime = Runtime.getRuntime();
        return List.of(
                new Section(
                        "Server",
                        List.of(
                                "redis_version:" + ServerState.REDIS_VERSION,
                                "server_name:tessaline",
                                "tessaline_version:" + LocalHealth.RELEASE,
                                "redis_mode:" + server.getRedisMode(),
                                "process_id:" + ProcessHandle.current().pid(),
                                "uptime_in_seconds:" + uptimeSeconds)),
                new Section(
                        "Clients",
                        List.of(
                                "connected_clients:"
                                        + server.getConnectionCount().get(),
                                "blocked_clients:0")),
                new Section(
                        "Memory",
                        List.of("used_memory:" + (runtime.totalMemory() - runtime.freeMemory()), "maxmemory:0")),
                new Section(
                        "Persistence", List.of("loading:0", "rdb_bgsave_in_progress:0", "aof_rewrite_in_progress:0")),
                new Section(
                        "Stats",
                        List.of(
                                "total_connections_received:" + server.getSessionCount(),
                                "total_commands_processed:"
                                        + statistics.commandCount().getAsLong())),
                new Section("Replication", List.of("role:master", "connected_slaves:0", "master_repl_offset:0")),
                new Section("Cluster", getClusterFields()),
                new Section("Keyspace", List.of("db0:keys=" + computeKeyShare() + ",expires=0,avg_ttl=0")));
    }

    private List<String> getClusterFields() {
        String enabled = "cluster_enabled:" + (server.isProxy() ? 0 : 1);
        return server.isServing()
                ? List.of(
                        enabled,
                        "tessaline_cluster_id:%016x"
                                .formatted(statistics.clusterId().getAsLong()))
                : List.of(enabled);
    }

    /** Like SCAN, it covers the whole cluster, unless the client adds up the nodes' replies. */
    private void runDbSize(Request request) {
        server.checkMember();
        request.complete(Reply.ofInteger(
                // go-redis sends DBSIZE to every node, and adds up the replies.
                request.getSession().library == ClientLibrary.GO_REDIS
                        ? computeKeyShare()
                        : statistics.clusterKeyCount().getAsLong()));
    }

    /** Returns a count whose sum over all nodes has each key once. */
    private long computeKeyShare() {
        return Math.ceilDiv(statistics.localKeyCount().getAsLong(), Member.RACK_COUNT);
    }

    private void runTime(Request request) {
        TimeBounds now = server.getRecentlyCheckedTime();
        if (!now.isKnown()
                && server.getClock().getTimeNanos() - request.getArrivalNanos()
                        < server.getRequestTimeout().toNanos()) {
            request.getConnection().getLoop().schedule(ClusterClock.UNKNOWN_TIME_RETRY_DELAY, () -> runTime(request));
            return;
        }
        if (!now.isExact()) {
            request.complete(Reply.ofFailure(RequestException.createClusterTimeError()));
            return;
        }
        long micros = now.earliestMicros();
        request.complete(Reply.ofArray(
                Reply.ofText(Long.toString(micros / MICROS_PER_SECOND)),
                Reply.ofText(Long.toString(micros % MICROS_PER_SECOND))));
    }

    private Stream<Map.Entry<String, String>> listSettings() {
        if (!server.isServing()) {
            return CONFIGURATION.stream();
        }
        long leadMillis =
                server.getBackend().services().getFirst().getMaxEventTimeLead().toMillis();
        return Stream.concat(
                CONFIGURATION.stream(), Stream.of(Map.entry("max-event-time-lead-ms", Long.toString(leadMillis))));
    }

    private void runConfigGet(Request request) {
        List<GlobPattern> patterns = IntStream.range(2, request.getArgumentCount())
                .mapToObj(index -> new GlobPattern(request.getKeyword(index).getBytes(StandardCharsets.UTF_8)))
                .toList();
        request.complete(Reply.ofMap(listSettings()
                .filter(setting -> patterns.stream()
                        .anyMatch(pattern -> pattern.matches(setting.getKey().getBytes(StandardCharsets.UTF_8))))
                .map(setting -> Map.entry(setting.getKey(), Reply.ofText(setting.getValue())))
                .toList()));
    }

    private void runAdminCommand(Request request) {
        long sizeBytes = request.getRawArguments().getSizeBytes();
        if (sizeBytes > MAX_ADMIN_COMMAND_BYTES) {
            throw new CommandException("ERR an administrative command must be at most %d bytes, got %d"
                    .formatted(MAX_ADMIN_COMMAND_BYTES, sizeBytes));
        }

        request.runWhenAdmitted(server.getAdminCommands()::tryAcquire, () -> startAdminCommand(request));
    }

    private void startAdminCommand(Request request) {
        var _ = CompletableFuture.completedStage(
                        List.copyOf(request.getArguments().subList(1, request.getArgumentCount())))
                .thenCompose(adminHandler::execute)
                .exceptionally(ServerCommands::describeFailure)
                .thenAcceptAsync(
                        reply -> request.completeIfFits(reply, server.getAdminCommands()::release),
                        request.getConnection().getLoop());
    }

    private static Reply describeFailure(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return Reply.ofError("ERR " + cause.getMessage());
    }
}
