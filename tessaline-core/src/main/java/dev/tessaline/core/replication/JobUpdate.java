package dev.tessaline.core.replication;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of the write of a key by a job, which is an {@code import} or a {@code restore --match}.
 *
 * <ol>
 *   <li>A step without a ticket plans the write, and returns a {@link JobTicket} with the key's revision.
 *   <li>The caller proves that the job is still running.
 *   <li>A step with the ticket writes if the key still has that revision, and otherwise plans again. It may be resent,
 *       so it fails instead if the key's history no longer tells whether an earlier attempt was applied.
 * </ol>
 *
 * <p>A paused node can run the last step at any time after the job has ended. Every write after that end follows the
 * read of the revision and changes it, so the step then fails, whatever the clocks say.
 */
public abstract class JobUpdate implements KeyUpdate, Encodable {
    /** Ends the error for a ticket that only a purge has outdated. A caller that has sent it once may read the key again. */
    public static final String PURGE_ERROR_SUFFIX = " (tombstones were purged since its read)";

    private static final int MAX_CONFLICT_COUNT = 500;

    private final Key key;
    private final VersionedValue record;
    private final @Nullable JobTicket ticket;
    private final long recordHash;

    /** Creates a step for the job's {@code record} of {@code key}. */
    protected JobUpdate(Key key, VersionedValue record, @Nullable JobTicket ticket) {
        if (record.isHash()) {
            // A malformed hash is rejected here, since apply must not throw.
            var _ = HashFields.fromBytes(Objects.requireNonNull(record.value()));
        }
        this.key = key;
        this.record = record;
        this.ticket = ticket;
        this.recordHash = Hashing.xxh3_64()
                .hashStream()
                .putByteArray(key.getBytes())
                .putByteArray(Objects.requireNonNullElse(record.value(), new byte[0]))
                .putBoolean(record.isTombstone())
                .putBoolean(record.isHash())
                .putLong(record.expiresAtMillis())
                .putOptionalLong(record.getEventTimeMillis())
                .getAsLong();
    }

    /** Returns the ticket for the next step, or null if the key is done and {@code result} has the job's reply. */
    public static @Nullable JobTicket findTicket(UpdateResult result) {
        return result.value() == null ? null : new WireReader(result.value()).read(JobTicket::decode);
    }

    /**
     * Returns what the job does with a key that has {@code state}, and a reply that is not negative. A result whose
     * new state is {@code state} itself needs no ticket. It only changes the revision, which cancels the delayed writes
     * of earlier jobs, and UNCERTAIN writes that the quorum has not seen.
     */
    protected abstract UpdateResult planWrite(KeyState state, UpdateTime time);

    /** Returns the cluster time at which the job began if several of its tasks may write the key, and otherwise 0. */
    protected long getJobStartMicros() {
        return 0;
    }

    /** Returns whether an earlier task of the job, whose tickets are lost, may have written the key. */
    protected boolean isRepeated() {
        return false;
    }

    /** Returns whether the job must replace {@code state} even if that follows the write of an earlier task. */
    protected boolean mayWriteTwice(KeyState state) {
        return false;
    }

    /** Returns the result for a key that is left because the job may have written it already. */
    protected UpdateResult createUndecidedResult(KeyState state) {
        boolean purged = ticket != null && !mayHaveEvictedWrite(state, ticket.requestId());
        return UpdateResult.ofError(
                ("key %s may or may not have been stored, and clients may have changed or deleted it since, so it was not written again; "
                                + "check the key, since a repeated command replaces those changes%s")
                        .formatted(key, purged ? PURGE_ERROR_SUFFIX : ""));
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // See planWrite.
    public final UpdateResult apply(KeyState state, UpdateTime time) {
        if (ticket != null) {
            OptionalLong reply = state.findReply(ticket.requestId());
            if (reply.isPresent()) {
                return UpdateResult.ofNoChange(reply.getAsLong());
            }
            if (state.hasRevision(ticket.revision())) {
                // Cluster time may have stepped back since the read.
                TimeBounds readTime = TimeBounds.ofExact(Math.min(ticket.readTimeMicros(), time.getMicros()));
                return planWrite(state, new UpdateTime(readTime, time.maxValidFloorMillis()));
            }
            if (isOverwritten(state, ticket)) {
                return UpdateResult.ofNoChange(ticket.reply());
            }
        }
        UpdateResult plan = planWrite(state, time);
        KeyState newState = plan.newState();
        if (newState == null || newState == state) {
            return plan;
        }
        RequestId jobId = getJobRequestId();
        if (jobId != null && isRepeated()) {
            OptionalLong reply = findReplyByNonce(state, jobId.nonce());
            if (reply.isPresent()) {
                return UpdateResult.ofNoChange(reply.getAsLong());
            }
            if (isSetAfter(state, jobId.timeMicros(), time)) {
                return UpdateResult.ofNoChange(plan.number());
            }
        }
        if ((ticket != null && mayHideWrite(state, ticket.requestId()))
                || (ticket == null
                        && jobId != null
                        && isRepeated()
                        && !mayWriteTwice(state)
                        && mayHideWrite(state, jobId))) {
            return createUndecidedResult(state);
        }
        RequestId requestId = state.createRequestId(computeNonce(time.getMicros()), time);
        int conflictCount = ticket == null ? 0 : ticket.conflictCount() + 1;
        if (conflictCount == MAX_CONFLICT_COUNT) {
            return UpdateResult.ofError(
                    "key %s has changed between its read and its write in %d attempts; stop the clients that write it"
                            .formatted(key, MAX_CONFLICT_COUNT));
        }
        var nextTicket = new JobTicket(
                state.getRevision(),
                jobId == null
                        ? requestId
                        : new RequestId(Math.max(requestId.timeMicros(), jobId.timeMicros()), jobId.nonce()),
                time.getMicros(),
                newState.getWriteInfo().floor().timestampMicros(),
                plan.number(),
                conflictCount);
        return UpdateResult.ofNoChange(0).withValue(nextTicket.toBytes());
    }

    @Override
    public final Expiry getExpiry() {
        return Expiry.ofUnixTime(record.expiresAtMillis());
    }

    @Override
    public final @Nullable RequestId getRequestId() {
        return ticket == null ? null : ticket.requestId();
    }

    @Override
    public final boolean checksRequestId() {
        return true;
    }

    @Override
    public final boolean isExclusive() {
        return true;
    }

    @Override
    public void encode(WireWriter writer) {
        new KeyedValue(key, record).encode(writer);
        writer.writeNullable(ticket);
    }

    protected final VersionedValue getRecord() {
        return record;
    }

    /** Returns a copy of the hash that the job's record is. */
    protected final HashFields readHash() {
        return HashFields.fromBytes(Objects.requireNonNull(record.value()));
    }

    /** Returns whether {@code state} has the value, expiry and event time of the job's record, which has a value. */
    protected final boolean holdsRecord(KeyState state) {
        return state.isHash() == record.isHash()
                && (record.isHash()
                        ? state.readHash().hasSameFields(readHash())
                        : Arrays.equals(state.getValue(), record.value()))
                && state.getExpiresAtMillis() == record.expiresAtMillis()
                && state.getWriteInfo().eventTimeMillis().equals(record.getEventTimeMillis());
    }

    /** Returns whether the ticket, if there is one, was issued for this key and record. */
    final boolean hasValidTicket() {
        return ticket == null || ticket.requestId().nonce() == computeNonce(ticket.readTimeMicros());
    }

    /** Returns the lowest request id that a task of the job gives its write. All of them have its nonce. */
    private @Nullable RequestId getJobRequestId() {
        long startMicros = getJobStartMicros();
        return startMicros == 0 ? null : new RequestId(startMicros, computeNonce(startMicros));
    }

    private static OptionalLong findReplyByNonce(KeyState state, long nonce) {
        return state.getHistory().changes().stream()
                .filter(change ->
                        change.requestId() != null && change.requestId().nonce() == nonce)
                .mapToLong(ChangeHistory.Change::reply)
                .findFirst();
    }

    /** Like {@link #isOverwritten}, without a read to compare with. A SET above a future timestamp may be of any time. */
    private static boolean isSetAfter(KeyState state, long timeMicros, UpdateTime time) {
        Version root = state.getHistory().root();
        return !root.isReport()
                && !WriteInfo.ofBlindWrite(root).floorSetByReport()
                && root.timestampMicros() > timeMicros + ClusterClock.TOLERANCE.toMillis() * 1000
                && root.timestampMicros() <= time.now().latestMicros();
    }

    private boolean mayHaveEvictedWrite(KeyState state, RequestId requestId) {
        ChangeHistory history = state.getHistory();
        Version covered = history.coveredAbove();
        // With a ticket, isOverwritten has judged the root. Every write of a job leaves a promise above its id.
        return (ticket == null || !covered.equals(history.root()))
                && covered.timestampMicros() >= requestId.timeMicros()
                && state.getPromiseMicros() >= requestId.timeMicros();
    }

    /** Returns whether a write with {@code requestId}, or a later id, may have taken effect and left the key's history. */
    private boolean mayHideWrite(KeyState state, RequestId requestId) {
        if (mayHaveEvictedWrite(state, requestId)) {
            return true;
        }
        ChangeHistory history = state.getHistory();

        // Only a report can follow a purge with a lower timestamp, and a key that has held one is not purged.
        boolean predatesRequest = Stream.concat(
                        Stream.of(history.coveredAbove()),
                        history.changes().stream().map(ChangeHistory.Change::ballot))
                .anyMatch(version -> !version.isNone()
                        && version.timestampMicros() < requestId.timeMicros()
                        && (!version.isReport() || record.version().hasReportHistory()));
        return state.getPurgedRound() >= requestId.timeMicros() && !predatesRequest;
    }

    /** Two jobs share a request id only if they write the same record at the same time. */
    private long computeNonce(long readTimeMicros) {
        return Hashing.xxh3_64().hashLongLongToLong(recordHash, readTimeMicros);
    }

    /**
     * Returns whether a blind write has followed the read, and would have replaced the planned write. That write then
     * counts as made just before it. It must not be repeated, because a client may have read it, and the blind write
     * has erased the history that would tell.
     */
    private static boolean isOverwritten(KeyState state, JobTicket ticket) {
        Version root = state.getHistory().root();
        return root.timestampMicros() >= ticket.requestId().timeMicros()
                && (!root.isReport() || root.timestampMicros() > ticket.floorMicros());
    }
}
