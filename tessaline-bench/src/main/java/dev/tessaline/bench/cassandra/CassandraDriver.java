package dev.tessaline.bench.cassandra;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import dev.tessaline.bench.load.Driver;
import dev.tessaline.bench.load.Request;
import dev.tessaline.checker.Outcome;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends requests as prepared, token-aware statements at QUORUM, to a table with three replicas. Thread-safe. */
public final class CassandraDriver implements Driver, Driver.Session, AutoCloseable {
    static final String DATACENTER = "dc1";

    private static final int MAX_STREAM_COUNT = 32_767;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final CqlSession session;
    private final PreparedStatement select;
    private final PreparedStatement update;
    private final PreparedStatement delete;

    /** Connects, and creates the table if it does not exist. */
    public CassandraDriver(InetSocketAddress contactAddress, int connectionsPerNode) {
        session = CqlSession.builder()
                .addContactPoint(contactAddress)
                .withLocalDatacenter(DATACENTER)
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, REQUEST_TIMEOUT)
                        .withInt(DefaultDriverOption.CONNECTION_POOL_LOCAL_SIZE, connectionsPerNode)
                        .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, MAX_STREAM_COUNT)
                        .build())
                .build();
        session.execute("""
                CREATE KEYSPACE IF NOT EXISTS bench
                WITH replication = {'class': 'NetworkTopologyStrategy', '%s': 3}""".formatted(DATACENTER));
        session.execute("""
                CREATE TABLE IF NOT EXISTS bench.kv (key blob PRIMARY KEY, value blob)
                WITH compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'L10'}
                AND compression = {'enabled': false} AND bloom_filter_fp_chance = 0.01""");
        select = session.prepare("SELECT value FROM bench.kv WHERE key = ?");
        update = session.prepare("UPDATE bench.kv SET value = ? WHERE key = ?");
        delete = session.prepare("DELETE FROM bench.kv WHERE key = ?");
    }

    /** Runs {@code action} with the commit log switched off, which shortens a preload that is not measured. */
    public void runWithoutCommitLog(Runnable action) {
        session.execute("ALTER KEYSPACE bench WITH durable_writes = false");
        action.run();
        session.execute("ALTER KEYSPACE bench WITH durable_writes = true");
    }

    @Override
    public Session openSession(EventLoop loop) {
        return this;
    }

    @Override
    public void send(Request request) {
        request.begin("cassandra");
        ByteBuffer key = ByteBuffer.wrap(request.encodeKey(0));
        BoundStatement statement = switch (request.getType()) {
            case READ, FINAL_READ -> select.bind(key);
            case WRITE -> update.bind(ByteBuffer.wrap(request.encodeValue()), key);
            case DELETE -> delete.bind(key);
        };
        var _ = session.executeAsync(statement).whenComplete((result, failure) -> {
            if (failure != null) {
                request.fail(Outcome.UNCERTAIN, failure.getClass().getSimpleName());
            } else if (request.getType().isRead()) {
                request.completeRead(Collections.<byte @Nullable []>singletonList(getValue(result)));
            } else {
                request.completeWrite();
            }
        });
    }

    /** Does nothing: Cassandra's driver coalesces its own writes. */
    @Override
    public void flush() {}

    @Override
    public void close() {
        session.close();
    }

    private static byte @Nullable [] getValue(AsyncResultSet result) {
        Row row = result.one();
        return row == null ? null : ByteUtils.getArray(Objects.requireNonNull(row.getBytesUnsafe(0)));
    }
}
