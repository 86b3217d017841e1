package dev.tessaline.server.resp.connection;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.resp.protocol.Arguments;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The redirects of one connection that its client may not have read yet. Commands that it sends meanwhile must reach the same node,
 * whatever this node has since learned about that one. Confined to the connection's loop.
 */
final class RecentRedirects {
    /** The time that a client gets to read a reply. */
    private static final long READ_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long MIXED = -1;

    private final Map<Integer, SlotRedirects> redirectsBySlot = new HashMap<>();
    private final Map<Long, Long> sequenceNumbersByChecksum = new HashMap<>();
    private long lastRedirectNumber;
    private long lastRenewalNumber;
    private long lastWrittenNumber = -1;
    private long expiryNanos;

    /** {@code onlyChecksum} is that of the slot's redirected commands if they are all identical, and otherwise {@link #MIXED}. */
    private record SlotRedirects(NodeAddress target, long onlyChecksum) {}

    /** {@code renews} is false if the present map would not cause the redirect, so that such redirects cannot go on forever. */
    void addRedirect(int slot, NodeAddress target, Request request, boolean renews) {
        long checksum = computeChecksum(request.getRawArguments());
        redirectsBySlot.merge(
                slot,
                new SlotRedirects(target, checksum),
                (earlier, _) -> new SlotRedirects(target, earlier.onlyChecksum == checksum ? checksum : MIXED));
        lastRedirectNumber = request.getSequenceNumber();
        if (renews) {
            lastRenewalNumber = lastRedirectNumber;
        }
        if (sequenceNumbersByChecksum.size() < ClientConnection.MAX_UNANSWERED_COMMANDS) {
            sequenceNumbersByChecksum.put(checksum, lastRedirectNumber);
        }
    }

    void recordWrittenReply(long sequenceNumber, long nowNanos) {
        lastWrittenNumber = sequenceNumber;
        if (sequenceNumber == lastRenewalNumber) {
            expiryNanos = nowNanos + READ_DELAY_NANOS;
        }
    }

    boolean isExpired(long nowNanos) {
        return lastWrittenNumber >= lastRedirectNumber && nowNanos - expiryNanos >= 0;
    }

    @Nullable
    NodeAddress findTarget(int slot) {
        SlotRedirects redirects = redirectsBySlot.get(slot);
        return redirects == null ? null : redirects.target;
    }

    void removeSlot(int slot) {
        redirectsBySlot.remove(slot);
    }

    /** Returns whether {@code request} is a redirected command that has come back, because its target refused it or is down. */
    boolean isRepetition(Request request) {
        Long sequenceNumber = sequenceNumbersByChecksum.get(computeChecksum(request.getRawArguments()));
        return sequenceNumber != null && sequenceNumber <= lastWrittenNumber;
    }

    /** Like {@link #isRepetition}, if no different command of {@code slot} was redirected. Running it then overtakes nothing. */
    boolean isOnlyRepetition(int slot, Request request) {
        SlotRedirects redirects = redirectsBySlot.get(slot);
        return redirects != null
                && redirects.onlyChecksum == computeChecksum(request.getRawArguments())
                && isRepetition(request);
    }

    private static long computeChecksum(Arguments arguments) {
        CRC32C checksum = new CRC32C();
        for (int index = 0; index < arguments.getCount(); index++) {
            checksum.update(arguments.getArray(index), arguments.getOffset(index), arguments.getLength(index));
            checksum.update(index);
        }
        return checksum.getValue();
    }
}
