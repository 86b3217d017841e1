package dev.tessaline.core.replication.context;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * A durable upper bound on the timestamps that jobs of release 0.6.0 have reserved far above the records of this node's
 * keys. Every query reply carries it, and the receiver of a transfer inherits it. Below feature level 5, a SET or DEL
 * that would not exceed it reads the reservations of its key.
 *
 * <p>The control loop writes; any thread reads.
 */
public final class ReservationFence {
    /** The fence of a node that no job has reached. Only a higher one is sent. */
    public static final long NONE = 0;

    private static final String KEY = "replication/v1/reservation-fence";

    private final MetadataStore metadata;

    private final List<Waiter> waiters = new ArrayList<>();
    private volatile long durableMicros;
    private boolean writing;

    private record Waiter(long minMicros, Completion onDurable) {}

    public ReservationFence(MetadataStore metadata) {
        this.metadata = metadata;

        byte[] stored = metadata.load(KEY).get(KEY);
        this.durableMicros = stored == null ? NONE : new WireReader(stored).readVarLong();
    }

    public long getMicros() {
        return durableMicros;
    }

    /** Raises the fence to that of a transfer's source. For the control loop. */
    public void inheritFence(long minMicros, Completion onDurable) {

        if (minMicros <= durableMicros) {
            onDurable.onComplete(null);
            return;
        }
        waiters.add(new Waiter(minMicros, onDurable));
        if (!writing) {
            writeFence(minMicros);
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
