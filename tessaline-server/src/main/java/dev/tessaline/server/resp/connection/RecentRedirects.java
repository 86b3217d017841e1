package dev.tessaline.server.resp.connection;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.resp.protocol.Arguments;
import dev.tessaline.server.resp.protocol.BufferBudget;
import java.time.Duration;
import java.util.BitSet;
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

    /** An estimate of the heap that an entry of either map takes. */
    private static final int ENTRY_BYTES = 160;

    /** A pipeline of redis-py repeats a command at the same node, and takes the target only from the second redirect. */
    private static final int MIN_LOOP_REDIRECT_COUNT = 2;

    private final BufferBudget.Account account;
    private final boolean synchronous;
    private final Map<Integer, SlotRedirects> redirectsBySlot = new HashMap<>();
    private final Map<Long, Long> sequenceNumbersByChecksum = new HashMap<>();
    private long reservedBytes;
    private long lastRedirectNumber = -1;
    private long lastRenewalNumber = -1;
    private long lastWrittenNumber = -1;
    private long expiryNanos;

    /** The latest command that no input followed, and the latest such command before the present one. */
    private long inputEndNumber = -1;

    private long earlierInputEndNumber = -1;

    /** Whether the present command is all that the connection has: neither unanswered commands nor input surround it. */
    private boolean unpipelined;

    /**
     * The redirects of one slot.
     *
     * @param onlyChecksum that of the commands if each was a repetition of the first, and otherwise {@link #MIXED}
     * @param lastUnpipelined whether the last command was not pipelined
     */
    private record SlotRedirects(NodeAddress target, long onlyChecksum, int count, boolean lastUnpipelined) {}

    /** {@code synchronous} tells whether the client awaits all replies before it sends a command by itself. */
    RecentRedirects(BufferBudget.Account account, boolean synchronous) {
        this.synchronous = synchronous;
        this.account = account;
    }

    /** Must precede the other calls for each data command. Takes the arguments of {@link Redirector#findRedirect}. */
    void recordCommand(long sequenceNumber, int earlierCount, boolean hasLaterInput) {
        earlierInputEndNumber = inputEndNumber;
        if (!hasLaterInput) {
            inputEndNumber = sequenceNumber;
        }
        unpipelined = earlierCount == 0 && !hasLaterInput && earlierInputEndNumber >= lastRedirectNumber;
    }

    /**
     * Records a redirect, or returns false if the client buffers have no room for its slot.
     *
     * @param renews false if the present map would not cause the redirect, so that such redirects cannot go on forever
     */
    boolean tryAddRedirect(int slot, NodeAddress target, Request request, boolean renews) {
        SlotRedirects earlier = redirectsBySlot.get(slot);
        if (earlier == null && !tryReserveEntry()) {
            return false;
        }
        long checksum = computeChecksum(request.getRawArguments());
        if (earlier != null && earlier.onlyChecksum != checksum && synchronous && unpipelined) {
            // The client has finished the slot's earlier commands, so this one overtakes none.
            earlier = null;
        }
        boolean onlyCommand = earlier == null || (earlier.onlyChecksum == checksum && isRepetition(checksum));
        redirectsBySlot.put(
                slot,
                new SlotRedirects(
                        target, onlyCommand ? checksum : MIXED, earlier == null ? 1 : earlier.count + 1, unpipelined));
        lastRedirectNumber = request.getSequenceNumber();
        if (renews) {
            lastRenewalNumber = lastRedirectNumber;
        }
        if (sequenceNumbersByChecksum.containsKey(checksum)
                || (sequenceNumbersByChecksum.size() < ClientConnection.MAX_UNANSWERED_COMMANDS && tryReserveEntry())) {
            sequenceNumbersByChecksum.put(checksum, lastRedirectNumber);
        }
        return true;
    }

    /**
     * Records that a redirected command also has keys in {@code slots}. Returns false if the client buffers lack room for some. A slot
     * that has another target than {@code target} keeps it, because its earlier commands are repeated there.
     */
    boolean tryAddSlots(BitSet slots, NodeAddress target) {
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            NodeAddress earlierTarget = findTarget(slot);
            if (earlierTarget == null && !tryReserveEntry()) {
                return false;
            }
            redirectsBySlot.put(
                    slot, new SlotRedirects(earlierTarget == null ? target : earlierTarget, MIXED, 1, false));
        }
        return true;
    }

    void releaseMemory() {
        account.release(reservedBytes);
    }

    void recordWrittenReply(long sequenceNumber, long nowNanos) {
        lastWrittenNumber = sequenceNumber;
        if (sequenceNumber == lastRenewalNumber) {
            expiryNanos = nowNanos + READ_DELAY_NANOS;
        }
    }

    boolean isExpired(long nowNanos) {
        return lastRedirectNumber < 0 || (lastWrittenNumber >= lastRedirectNumber && nowNanos - expiryNanos >= 0);
    }

    @Nullable
    NodeAddress findTarget(int slot) {
        SlotRedirects redirects = redirectsBySlot.get(slot);
        return redirects == null ? null : redirects.target;
    }

    void removeSlot(int slot) {
        if (redirectsBySlot.remove(slot) != null) {
            account.release(ENTRY_BYTES);
            reservedBytes -= ENTRY_BYTES;
        }
    }

    /** Returns whether {@code request} is a redirected command that has come back, because its target refused it or is down. */
    boolean isRepetition(Request request) {
        return isRepetition(computeChecksum(request.getRawArguments()));
    }

    /**
     * Returns whether {@code request} keeps coming back, and no other command of {@code slot} was redirected. Running it then overtakes
     * nothing. If it were merely identical, a write would still have the same effect, but a read would return an older value than
     * its redirected predecessor. So a {@code read} counts only from a client that evidently awaits each reply.
     */
    boolean isInLoop(int slot, Request request, boolean read) {
        SlotRedirects redirects = redirectsBySlot.get(slot);
        return redirects != null
                && redirects.count >= MIN_LOOP_REDIRECT_COUNT
                && (!read || (unpipelined && redirects.lastUnpipelined))
                && redirects.onlyChecksum == computeChecksum(request.getRawArguments())
                && isRepetition(redirects.onlyChecksum);
    }

    /** Returns whether {@code request} repeats by itself a command of {@code slot} that was redirected within a pipeline. */
    boolean isRetryOfPipelinedCommand(int slot, Request request) {
        SlotRedirects redirects = redirectsBySlot.get(slot);
        return redirects != null && unpipelined && !redirects.lastUnpipelined && isRepetition(request);
    }

    /** A command that arrived together with its identical predecessor was sent before the redirect of that one. */
    private boolean isRepetition(long checksum) {
        Long sequenceNumber = sequenceNumbersByChecksum.get(checksum);
        return sequenceNumber != null && sequenceNumber <= Math.min(lastWrittenNumber, earlierInputEndNumber);
    }

    private boolean tryReserveEntry() {
        boolean reserved = account.tryReserve(ENTRY_BYTES, BufferBudget.Priority.PIPELINED);
        reservedBytes += reserved ? ENTRY_BYTES : 0;
        return reserved;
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
