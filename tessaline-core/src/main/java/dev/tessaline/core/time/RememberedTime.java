package dev.tessaline.core.time;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last exact cluster time, relative to the boot clock and the wall clock. It outlives a jump, a suspend and a restart, after which
 * either clock may be the wrong one. So it only corroborates a time that another rack has kept or remembers, and selects a first
 * estimate among the times that the racks allow. Confined to the control loop.
 */
final class RememberedTime {
    private static final String KEY = "time/v1/offsets";

    /** Offsets are constant on healthy clocks, so this limit causes about one write per boot. */
    private static final long MAX_UNSAVED_CHANGE_MICROS = 250_000;

    private final MetadataStore metadata;
    private final Clock clock;
    private @Nullable Offsets offsets;
    private @Nullable Offsets savedOffsets;
    private boolean saving;

    /** Cluster time minus each clock. Layout: {@code bootMicros:8 wallMicros:8}. */
    private record Offsets(long bootMicros, long wallMicros) implements Encodable {
        static Offsets decode(WireReader reader) {
            return new Offsets(reader.readLong(), reader.readLong());
        }

        boolean isCloseTo(@Nullable Offsets other) {
            return other != null
                    && Math.abs(bootMicros - other.bootMicros) <= MAX_UNSAVED_CHANGE_MICROS
                    && Math.abs(wallMicros - other.wallMicros) <= MAX_UNSAVED_CHANGE_MICROS;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(bootMicros);
            writer.writeLong(wallMicros);
        }
    }

    RememberedTime(MetadataStore metadata, Clock clock) {
        this.clock = clock;
        this.metadata = metadata;
        byte[] entry = metadata.load(KEY).get(KEY);
        this.offsets = entry == null ? null : Offsets.decode(new WireReader(entry));
        this.savedOffsets = offsets;
    }

    /** Returns the present time by the boot clock and by the wall clock, or nothing if this node has never had an exact time. */
    List<Long> getTimesMicros() {
        return offsets == null
                ? List.of()
                : List.of(
                        clock.getBootTimeMicros() + offsets.bootMicros, clock.getWallTimeMicros() + offsets.wallMicros);
    }

    /** Takes the present cluster time, which must be exact. */
    void update(long timeMicros) {
        Offsets current = new Offsets(timeMicros - clock.getBootTimeMicros(), timeMicros - clock.getWallTimeMicros());
        offsets = current;
        if (saving || current.isCloseTo(savedOffsets) || !metadata.isDiskWritable()) {
            return;
        }
        saving = true;
        MetadataBatch batch = new MetadataBatch();
        batch.put(KEY, current);
        metadata.write(batch, failure -> {
            saving = false;
            savedOffsets = failure == null ? current : null;
        });
    }
}
