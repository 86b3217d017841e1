package dev.tessaline.core.replication.context;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * A durable upper bound on the timestamps that jobs have reserved far above the records of this node's keys. A job raises it on a
 * store quorum of the key, every query reply carries it, and the receiver of a transfer inherits it. A SET or DEL that would not exceed
 * it reads the reservations of its key. A value that is too high therefore costs a round trip, and changes no version.
 *
 * <p>The control loop writes; any thread reads.
 */
public final class ReservationFence {
    /** The fence of a node that no job has reached. Only a higher one is sent, and jobs run from feature level 4. */
    public static final long NONE = 0;

    private static final String KEY = "replication/v1/reservation-fence";

    /** Limits a job to about one metadata write per second. Its timestamps are usually 3 s old, so the fence stays in the past. */
    private static final long HEADROOM_MICROS = 1_000_000;

    private final MetadataStore metadata;
    private final EventLoop controlLoop;
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile long durableMicros;
    private boolean writing;

    private record Waiter(long minMicros, Completion onDurable) {}

    public ReservationFence(MetadataStore metadata, EventLoop controlLoop) {
        this.metadata = metadata;
        this.controlLoop = controlLoop;
        byte[] stored = metadata.load(KEY).get(KEY);
        this.durableMicros = stored == null ? NONE : new WireReader(stored).readVarLong();
    }

    public long getMicros() {
        return durableMicros;
    }

    /** Raises the fence to at least {@code reservedMicros}. Any thread may call it, and {@code onDurable} runs on {@code callerLoop}. */
    public void coverReservation(long reservedMicros, EventLoop callerLoop, Completion onDurable) {
        Completion onCallerLoop = failure -> callerLoop.execute(() -> onDurable.onComplete(failure));
        controlLoop.execute(() -> addWaiter(reservedMicros, HEADROOM_MICROS, onCallerLoop));
    }

    /** Raises the fence to that of a transfer's source. For the control loop. */
    public void inheritFence(long sourceMicros, Completion onDurable) {
        addWaiter(sourceMicros, 0, onDurable);
    }

    private void addWaiter(long minMicros, long headroomMicros, Completion onDurable) {
        if (minMicros <= durableMicros) {
            onDurable.onComplete(null);
            return;
        }
        waiters.add(new Waiter(minMicros, onDurable));
        if (!writing) {
            writeFence(minMicros + headroomMicros);
        }
    }

    private void writeFence(long fenceMicros) {
        writing = true;
        var batch = new MetadataBatch();
        batch.put(KEY, writer -> writer.writeVarLong(fenceMicros));
        metadata.write(batch, failure -> {
            if (failure == null) {
                durableMicros = fenceMicros;
            }
            List<Waiter> finished = waiters.stream()
                    .filter(waiter -> failure != null || waiter.minMicros <= fenceMicros)
                    .toList();
            waiters.removeIf(waiter -> failure != null || waiter.minMicros <= fenceMicros);
            writing = false;
            waiters.stream().mapToLong(Waiter::minMicros).max().ifPresent(this::writeFence);
            finished.forEach(waiter -> waiter.onDurable.onComplete(failure));
        });
    }
}
