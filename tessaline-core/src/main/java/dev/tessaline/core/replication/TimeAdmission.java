package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets a request run only if cluster time is precise enough for its result, and its event time is within the limit. Confined
 * to one data loop.
 *
 * <p>While the time is unknown, requests wait. While it is only bounded, those whose result depends on it are refused. A SET or
 * DEL of a key without a report history then runs at the lower bound, which can never make a later report be ignored.
 */
final class TimeAdmission {

    private final ClusterClock clock;
    private final EventLoop loop;
    private final long maxLeadMillis;

    private final long timeoutMillis;
    private final Metrics.Counter refusedReports;

    TimeAdmission(ClusterClock clock, Environment environment, ReplicationSettings settings) {
        this.clock = clock;
        this.loop = environment.loop();
        this.maxLeadMillis = settings.maxEventTimeLead().toMillis();
        this.timeoutMillis = settings.requestTimeout().toMillis();
        this.refusedReports =
                environment.metrics().registerCounter("reports_refused", "Reports with an event time out of range.");
    }

    TimeBounds getTime() {
        return clock.getTime();
    }

    Duration getMaxEventTimeLead() {
        return Duration.ofMillis(maxLeadMillis);
    }

    long getMaxEventTimeMillis(TimeBounds now) {
        return Math.min(now.getLatestMillis() + maxLeadMillis, EventTimeWrite.MAX_EVENT_TIME_MILLIS);
    }

    /** Returns a time, by any node's cluster time, at which a request that was admitted at {@code now} has ended. */
    long getDeadlineMillis(TimeBounds now) {
        return now.getLatestMillis() + timeoutMillis + 2 * ClusterClock.TOLERANCE.toMillis();
    }

    /**
     * Returns whether {@code batch} runs at {@code now}. False ends the operation, which must not have stored anything: the
     * requests that were not refused run again in a later batch.
     *
     * @param found the record that the operation's query found, if any
     */
    boolean admitBatch(KeyQueue.Batch batch, @Nullable VersionedValue found, TimeBounds now) {
        if (!now.isKnown()) {
            loop.schedule(ClusterClock.UNKNOWN_TIME_RETRY_DELAY, batch::failBeforeStore);
            return false;
        }
        for (ClientRequest request : batch.getRequests()) {
            if (findRefusal(request, found, now) != null) {
                loop.execute(() -> batch.refuseRequests(candidate -> countRefusal(findRefusal(candidate, found, now))));
                return false;
            }
        }
        return true;
    }

    private @Nullable RequestException findRefusal(
            ClientRequest request, @Nullable VersionedValue found, TimeBounds now) {
        boolean fromBackup = request instanceof ClientRequest.Restore restore && restore.replacesValue();
        if (request instanceof ClientRequest.WithEventTime event && !fromBackup) {
            long eventTimeMillis = event.write().eventTimeMillis();
            long maxMillis = getMaxEventTimeMillis(now);
            if (eventTimeMillis < 0 || eventTimeMillis > maxMillis) {

                return new RequestException(
                        RequestException.Kind.ERR,
                        "event_time_ms must be in [0, %d] (at most %d ms ahead of cluster time; see --max-event-time-lead-ms), got %d"
                                .formatted(maxMillis, maxLeadMillis, eventTimeMillis));
            }
        }
        return now.isExact() || !needsExactTime(request, found, now) ? null : RequestException.createClusterTimeError();
    }

    private @Nullable RequestException countRefusal(@Nullable RequestException refusal) {
        if (refusal != null && refusal.getKind() == RequestException.Kind.ERR) {
            refusedReports.increment();
        }
        return refusal;
    }

    private boolean needsExactTime(ClientRequest request, @Nullable VersionedValue found, TimeBounds now) {
        if (found != null && isUndecided(Expiry.ofUnixTime(found.expiresAtMillis()), now)) {
            return true;
        }
        return switch (request) {
            case ClientRequest.Get _ -> false;
            case ClientRequest.Write write ->
                isUndecided(write.expiry(), now)
                        || (found != null && found.version().hasReportHistory());
            case ClientRequest.WithEventTime event ->
                isUndecided(event.write().expiry(), now)
                        || event.write().eventTimeMillis() > now.getEarliestMillis() + maxLeadMillis;
        };
    }

    private static boolean isUndecided(Expiry expiry, TimeBounds now) {
        return expiry.relative() || Expiry.isExpired(expiry.millis(), now) != Expiry.mayBeExpired(expiry.millis(), now);
    }
}
