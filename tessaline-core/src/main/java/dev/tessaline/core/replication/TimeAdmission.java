package dev.tessaline.core.replication;

import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets a request run only if cluster time is precise enough for its result, and its event time is within the limit. Confined
 * to one data loop.
 *
 * <p>While the time is unknown, requests wait. While it is only bounded, those whose result depends on it are refused. That
 * includes a SET or DEL, whose timestamp orders it against reports, unless its key has held none and the bounds are close.
 */
final class TimeAdmission {

    /** Lets writes continue if a two-second pause of a machine stops its clocks while a rack is down. */
    private static final long MAX_PLAIN_WRITE_ERROR_MILLIS = 2400;

    private static final long FAR_FUTURE_MARGIN_MILLIS = 10_000;

    private static final int MAX_WRONG_FLOOR_COUNT = 4096;

    /** The tokens of the keys whose reports query first, oldest first. */
    private final SequencedSet<Long> wrongFloorTokens = new LinkedHashSet<>();

    private final ClusterClock clock;
    private final EventLoop loop;
    private final ReplicationSettings settings;

    private final Metrics.Counter refusedReports;
    private @Nullable Object lastReplyGroup;
    private long lastPeerTimeMillis;
    private TimeBounds lastTime = TimeBounds.UNKNOWN;

    TimeAdmission(ClusterClock clock, Environment environment, ReplicationSettings settings) {
        this.clock = clock;
        this.loop = environment.loop();
        this.settings = settings;
        this.refusedReports = environment
                .metrics()
                .registerCounter(
                        "reports_refused", "Reports with an event time out of range, or for a key whose timestamp is.");
    }

    /** The operations that one {@code replyGroup} continues were all called before it arrived, so they share a reading. */
    TimeBounds getTimeAfter(long peerTimeMillis, @Nullable Object replyGroup) {
        if (replyGroup == null || !replyGroup.equals(lastReplyGroup) || peerTimeMillis != lastPeerTimeMillis) {
            lastReplyGroup = replyGroup;
            lastPeerTimeMillis = peerTimeMillis;
            lastTime = clock.getTimeAfter(peerTimeMillis);
        }
        return lastTime;
    }

    /** Returns the result of the last {@link #getTimeAfter}, however long ago that was. */
    TimeBounds getLastTime() {
        return lastTime;
    }

    Duration getMaxEventTimeLead() {
        return settings.maxEventTimeLead();
    }

    private long getMaxLeadMillis() {
        return settings.maxEventTimeLead().toMillis();
    }

    long getMaxEventTimeMillis(TimeBounds now) {
        return Math.min(now.getLatestMillis() + getMaxLeadMillis(), EventTimeWrite.MAX_EVENT_TIME_MILLIS);
    }

    /** Another coordinator may still have the default limit on event times, and a somewhat later time. */
    UpdateTime getUpdateTime(TimeBounds now) {
        long leadMillis = Math.max(
                getMaxLeadMillis(),
                ReplicationSettings.DEFAULT.maxEventTimeLead().toMillis());
        return new UpdateTime(now, now.getLatestMillis() + leadMillis + FAR_FUTURE_MARGIN_MILLIS);
    }

    void recordWrongFloor(long token) {
        wrongFloorTokens.addLast(token);
        if (wrongFloorTokens.size() > MAX_WRONG_FLOOR_COUNT) {
            wrongFloorTokens.removeFirst();
        }
    }

    void forgetWrongFloor(long token) {
        wrongFloorTokens.remove(token);
    }

    boolean isKnownWrongFloor(long token) {
        return !wrongFloorTokens.isEmpty() && wrongFloorTokens.contains(token);
    }

    /** Ends the operation of {@code batch}, and runs its requests again when the time may be known. */
    void deferBatch(KeyQueue.Batch batch) {
        loop.schedule(ClusterClock.UNKNOWN_TIME_RETRY_DELAY, batch::failBeforeStore);
    }

    /** Returns whether {@link #admitBatch} would refuse a request of {@code batch}. {@code now} must be known. */
    boolean hasRefusal(KeyQueue.Batch batch, @Nullable RecordBuffer found, TimeBounds now) {
        for (KeyRequest request = batch.getFirst(); request != null; request = request.next) {
            if (findRefusal(request, found, now) != null) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether {@code batch} runs at {@code now}. False ends the operation, which must not have stored anything: the
     * requests that were not refused run again in a later batch.
     *
     * @param found the record that the operation's query found, if any
     */
    boolean admitBatch(KeyQueue.Batch batch, @Nullable RecordBuffer found, TimeBounds now) {
        if (!now.isKnown()) {
            deferBatch(batch);
            return false;
        }
        if (hasRefusal(batch, found, now)) {
            loop.execute(() -> batch.refuseRequests(request -> countRefusal(findRefusal(request, found, now))));
            return false;
        }
        return true;
    }

    private @Nullable RequestException findRefusal(KeyRequest request, @Nullable RecordBuffer found, TimeBounds now) {
        if (request.hasEventTime()) {
            long eventTimeMillis = request.getEventTimeMillis();
            long maxMillis = getMaxEventTimeMillis(now);
            if (eventTimeMillis < 0 || eventTimeMillis > maxMillis) {

                return new RequestException(
                        RequestException.Kind.ERR,
                        "event_time_ms must be in [0, %d] (at most %d ms ahead of cluster time; see --max-event-time-lead-ms), got %d"
                                .formatted(maxMillis, getMaxLeadMillis(), eventTimeMillis));
            }
        }
        return now.isExact() || !needsExactTime(request, found, now) ? null : RequestException.createClusterTimeError();
    }

    @Nullable
    RequestException countRefusal(@Nullable RequestException refusal) {
        if (refusal != null && refusal.getKind() == RequestException.Kind.ERR) {
            refusedReports.increment();
        }
        return refusal;
    }

    private boolean needsExactTime(KeyRequest request, @Nullable RecordBuffer found, TimeBounds now) {
        if (found != null && found.hasValue() && isUndecided(Expiry.ofUnixTime(found.getExpiresAtMillis()), now)) {
            return true;
        }
        if (request.hasEventTime()) {
            return isUndecided(request.getExpiry(), now)
                    || request.getEventTimeMillis() > now.getEarliestMillis() + getMaxLeadMillis();
        }
        return !request.isRead()
                && (isUndecided(request.getExpiry(), now)
                        || (found != null && found.getVersion().hasReportHistory())
                        || now.getLatestMillis() - now.getEarliestMillis() > MAX_PLAIN_WRITE_ERROR_MILLIS);
    }

    private static boolean isUndecided(Expiry expiry, TimeBounds now) {
        return expiry.relative() || Expiry.isExpired(expiry.millis(), now) != Expiry.mayBeExpired(expiry.millis(), now);
    }
}
