package dev.tessaline.core.time;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Tells a jump of this machine's wall clock from a pause of its boot clock, which look alike from the inside. It persists the
 * offsets of a few machines in each other rack from the local clocks. An offset between boot clocks survives restarts of both
 * processes and any step of a wall clock, so if it is unchanged, this machine was not paused. Confined to the control loop.
 *
 * <p>Two machines may have been paused together. One rack therefore suffices only if its wall clock has not made the same jump.
 *
 * <p>A pause that stops the wall clock too does not show from the inside at all, so {@link #detectPause} looks for it in the same offsets.
 */
public final class BootClockCheck {
    private static final String KEY = "time/v1/references";
    private static final int MAX_REFERENCES_PER_RACK = 5;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** Limits the round trip of a sample that is saved or verifies the boot clock, and the change of an offset that is not saved. */
    private static final long RESOLUTION_MICROS = 250_000;

    /** With the error of two samples, this stays below the margin by which a confirmation outlasts a proof. */
    private static final long MAX_CHANGE_MICROS = 2 * RESOLUTION_MICROS;

    private static final long TOLERANCE_MICROS = ClusterClock.TOLERANCE.toNanos() / 1000;

    private final Environment environment;
    private final Rpc rpc;
    private final ClusterView cluster;
    private final MetadataStore metadata;
    private final Map<NodeId, Reference> references = new TreeMap<>();
    private List<Reference> latestOtherRackOffsets = List.of();
    private boolean verifying;
    private boolean detectingPause;
    private boolean unsaved;
    private boolean saving;

    /** A peer's clocks minus the local ones. Layout: {@code node rack:1 bootOffsetMicros:8 wallOffsetMicros:8}. */
    private record Reference(NodeId node, int rack, long bootOffsetMicros, long wallOffsetMicros) implements Encodable {
        static Reference decode(WireReader reader) {
            return new Reference(NodeId.decode(reader), reader.readByte(), reader.readLong(), reader.readLong());
        }

        boolean matchesBootClock(Reference other, long toleranceMicros) {
            return Math.abs(bootOffsetMicros - other.bootOffsetMicros) <= toleranceMicros;
        }

        /** A reboot or a pause of the peer sets its boot clock back, which leaves only the wall clocks to compare. */
        boolean showsLocalPauseSince(Reference saved) {
            return !matchesBootClock(saved, TOLERANCE_MICROS)
                    && (bootOffsetMicros > saved.bootOffsetMicros || hasWallClockGainedOn(saved.wallOffsetMicros));
        }

        boolean hasWallClockGainedOn(long earlierOffsetMicros) {
            return wallOffsetMicros - earlierOffsetMicros > TOLERANCE_MICROS;
        }

        boolean matchesWallClock(Reference other, long toleranceMicros) {
            return Math.abs(wallOffsetMicros - other.wallOffsetMicros) <= toleranceMicros;
        }

        @Override
        public void encode(WireWriter writer) {
            node.encode(writer);
            writer.writeByte(rack);
            writer.writeLong(bootOffsetMicros);
            writer.writeLong(wallOffsetMicros);
        }
    }

    BootClockCheck(Environment environment, Rpc rpc, ClusterView cluster, MetadataStore metadata) {
        this.environment = environment;
        this.rpc = rpc;
        this.cluster = cluster;
        this.metadata = metadata;
        byte[] entry = metadata.load(KEY).get(KEY);
        if (entry != null) {
            new WireReader(entry)
                    .readList(Reference::decode)
                    .forEach(reference -> references.put(reference.node, reference));
        }
    }

    /**
     * Runs {@code onVerified} once peers show that the boot clock has not stopped since the offsets were saved. It must be called
     * before the first round of this process ends. The offsets stay as they are while {@code isRequired} holds, so a later process
     * can repeat the check.
     */
    public void verifyBootClock(BooleanSupplier isRequired, Runnable onVerified) {
        verifying = isRequired.getAsBoolean();
        if (!verifying) {
            return;
        }
        new ClockPoll(this::isVerified, samples -> {
                    if (isVerified(samples)) {
                        onVerified.run();
                    }
                    environment.loop().schedule(RETRY_DELAY, () -> verifyBootClock(isRequired, onVerified));
                })
                .start(environment, rpc, listReferencePeers());
    }

    /**
     * Tells {@code onResult} whether a peer shows that this machine has been paused since the offsets were saved. If other racks answer,
     * but none of those peers, their wall clocks decide. This must be called before the first round of this process ends. The offsets stay as
     * they are until {@link #endPauseDetection}, so a later process can repeat the check.
     */
    public void detectPause(Consumer<Boolean> onResult) {
        detectingPause = true;
        Map<Integer, Member> peersByRack = new TreeMap<>();
        listReferencePeers().forEach(peer -> peersByRack.putIfAbsent(peer.rack(), peer));
        pollForPause(List.copyOf(peersByRack.values()), false, onResult);
    }

    private void pollForPause(List<Member> peers, boolean lastAttempt, Consumer<Boolean> onResult) {
        // A slow reply counts too, since its error is below the tolerance.
        new ClockPoll(samples -> !samples.isEmpty(), samples -> {
                    if (!samples.isEmpty()) {
                        onResult.accept(samples.stream()
                                .map(this::measureOffset)
                                .anyMatch(current -> current.showsLocalPauseSince(getSaved(current))));
                    } else if (lastAttempt) {
                        onResult.accept(latestOtherRackOffsets.stream()
                                .anyMatch(current ->
                                        current.hasWallClockGainedOn(getSavedWallOffsetMicros(current.rack))));
                    } else {
                        environment
                                .loop()
                                .schedule(
                                        RETRY_DELAY,
                                        () -> pollForPause(
                                                listReferencePeers(), !latestOtherRackOffsets.isEmpty(), onResult));
                    }
                })
                .start(environment, rpc, peers);
    }

    /** Without a saved offset, the wall clocks of {@code rack} are taken to have matched the local one. */
    private long getSavedWallOffsetMicros(int rack) {
        return references.values().stream()
                .filter(reference -> reference.rack == rack)
                .mapToLong(Reference::wallOffsetMicros)
                .max()
                .orElse(0);
    }

    public void endPauseDetection() {
        detectingPause = false;
    }

    /** Returns true from {@link #detectPause} until {@link #endPauseDetection}. */
    public boolean isDetectingPause() {
        return detectingPause;
    }

    private List<Member> listReferencePeers() {
        return references.keySet().stream()
                .filter(this::isMember)
                .map(cluster::getMember)
                .toList();
    }

    /** Takes the samples of a routine round, unless the saved offsets are still needed. */
    void updateReferences(List<ClockSample> samples, int localRack) {
        if (detectingPause && samples.stream().anyMatch(sample -> sample.rack() != localRack)) {
            latestOtherRackOffsets = samples.stream()
                    .filter(sample -> sample.rack() != localRack)
                    .map(this::measureOffset)
                    .toList();
        }
        if (verifying || detectingPause) {
            return;
        }
        unsaved |= references.keySet().removeIf(node -> !isMember(node));
        for (Reference current : measureOffsets(samples)) {
            Reference saved = references.get(current.node);
            boolean replaces = saved == null
                    ? current.rack != localRack && countReferences(current.rack) < MAX_REFERENCES_PER_RACK
                    : !saved.matchesBootClock(current, RESOLUTION_MICROS)
                            || !saved.matchesWallClock(current, RESOLUTION_MICROS);
            if (replaces) {
                references.put(current.node, current);
                unsaved = true;
            }
        }
        saveReferences();
    }

    private void saveReferences() {
        if (!unsaved || saving || !metadata.isDiskWritable()) {
            return;
        }
        unsaved = false;
        saving = true;
        MetadataBatch batch = new MetadataBatch();
        batch.put(KEY, writer -> writer.writeList(references.values()));
        metadata.write(batch, failure -> {
            saving = false;
            unsaved |= failure != null;
        });
    }

    private boolean isVerified(List<ClockSample> samples) {
        List<Reference> unchanged = measureOffsets(samples).stream()
                .filter(current -> getSaved(current).matchesBootClock(current, MAX_CHANGE_MICROS))
                .toList();
        return unchanged.stream().map(Reference::rack).distinct().count() > 1
                || unchanged.stream()
                        .anyMatch(current -> !getSaved(current).matchesWallClock(current, TOLERANCE_MICROS));
    }

    private Reference getSaved(Reference current) {
        return Objects.requireNonNull(references.get(current.node));
    }

    private List<Reference> measureOffsets(List<ClockSample> samples) {
        return samples.stream()
                .filter(sample -> sample.replyMicros() - sample.requestMicros() <= RESOLUTION_MICROS)
                .map(this::measureOffset)
                .toList();
    }

    private Reference measureOffset(ClockSample sample) {
        ClockReading reading = sample.reading();
        Clock clock = environment.clock();
        long ageMicros = clock.getTimeNanos() / 1000 - (sample.requestMicros() + sample.replyMicros()) / 2;
        return new Reference(
                sample.node(),
                sample.rack(),
                reading.bootTimeMicros() + ageMicros - clock.getBootTimeMicros(),
                reading.wallTimeMicros() + ageMicros - clock.getWallTimeMicros());
    }

    private long countReferences(int rack) {
        return references.values().stream()
                .filter(reference -> reference.rack == rack)
                .count();
    }

    private boolean isMember(NodeId node) {
        Member member = cluster.getMember(node);
        return member != null && !member.state().isDeparted();
    }
}
