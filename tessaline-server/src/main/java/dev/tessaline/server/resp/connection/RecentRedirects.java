package dev.tessaline.server.resp.connection;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.resp.connection.Redirector.DataCommand;
import dev.tessaline.server.resp.protocol.BufferBudget;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The redirects of one connection that its client may not have read yet. Commands that it sends meanwhile must reach
 * the same node, or not run at all. The record of each slot expires by itself. Confined to the connection's loop.
 */
final class RecentRedirects {
    /** The time that a client gets to read a reply. */
    private static final long READ_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long MIXED = -1;

    /** An estimate of the heap that the record of a slot or of a checksum takes. */
    private static final int ENTRY_BYTES = 200;

    /** A pipeline of redis-py repeats a command at the same node, and takes the target only from the second redirect. */
    private static final int MIN_LOOP_REDIRECT_COUNT = 2;

    private final BufferBudget.Account account;
    private final boolean synchronous;
    private final Map<Integer, SlotRedirects> redirectsBySlot = new HashMap<>();
    private final Map<Long, Long> sequenceNumbersByChecksum = new HashMap<>();
    /** Holds each slot's record under its {@code renewalNumber}, until that reply is written. */
    private final Map<Long, SlotRedirects> unwrittenRenewals = new HashMap<>();

    private final Lifetime totalLifetime = new Lifetime();
    /** The lifetime of the redirects for whose slots the client buffers had no capacity. */
    private final Lifetime unrecordedLifetime = new Lifetime();

    private long reservedBytes;
    private long lastWrittenNumber = -1;
    private long commandNanos;

    /** The latest command that no input followed, and the latest such command before the present one. */
    private long inputEndNumber = -1;

    private long earlierInputEndNumber = -1;

    /** Whether the present command is all that the connection has: neither unanswered commands nor input surround it. */
    private boolean unpipelined;

    /** Ends once all its redirects are written, and the client has had time to read the last one that renewed it. */
    private final class Lifetime {
        long redirectNumber = -1;
        long renewalNumber = -1;
        long expiryNanos;

        void addRedirect(long sequenceNumber, boolean renews) {
            if (renews) {
                renewalNumber = sequenceNumber;
            }
            redirectNumber = sequenceNumber;
        }

        void recordWrittenReply(long sequenceNumber, long nowNanos) {
            if (sequenceNumber == renewalNumber) {
                expiryNanos = nowNanos + READ_DELAY_NANOS;
            }
        }

        boolean isExpired(long nowNanos) {
            return redirectNumber < 0 || (lastWrittenNumber >= redirectNumber && nowNanos - expiryNanos >= 0);
        }
    }

    /** The redirects of one slot. */
    private final class SlotRedirects {
        final NodeAddress target;
        final Lifetime lifetime = new Lifetime();
        /** The checksum of the commands if each was a repetition of the first, and otherwise {@link #MIXED}. */
        long onlyChecksum;

        int count;
        /** Whether the last command was not pipelined. */
        boolean lastUnpipelined;
        /** Bloom filters of the commands' keys, with the bits of {@link #getKeyBit}. */
        long writtenKeyBits;

        long readKeyBits;

        SlotRedirects(NodeAddress target) {
            this.target = target;
        }
    }

    /** {@code synchronous} tells whether the client awaits all replies before it sends a command by itself. */
    RecentRedirects(BufferBudget.Account account, boolean synchronous) {
        this.synchronous = synchronous;
        this.account = account;
    }

    /** Must precede the other calls for each data command. Takes the arguments of {@link Redirector#findRedirect}. */
    void recordCommand(long sequenceNumber, int earlierCount, boolean hasLaterInput, long nowNanos) {
        commandNanos = nowNanos;
        earlierInputEndNumber = inputEndNumber;
        if (!hasLaterInput) {
            inputEndNumber = sequenceNumber;
        }
        unpipelined = earlierCount == 0 && !hasLaterInput && earlierInputEndNumber >= totalLifetime.redirectNumber;
    }

    /**
     * Records a redirect, or returns false if the client buffers have no room for its slot.
     *
     * @param renews false if only the record of {@code slot} causes the redirect, so that the record still expires
     */
    boolean tryAddRedirect(int slot, NodeAddress target, DataCommand command, boolean read, boolean renews) {
        SlotRedirects redirects = findRedirects(slot);
        if (redirects == null) {
            if (!tryReserveEntry()) {
                return false;
            }
            redirects = new SlotRedirects(target);
            redirectsBySlot.put(slot, redirects);
        }
        long checksum = computeChecksum(command);
        if (redirects.onlyChecksum != checksum && synchronous && unpipelined) {
            // The client has finished the slot's earlier commands, so this one overtakes none.
            redirects.count = 0;
        }
        boolean onlyCommand = redirects.count == 0 || (redirects.onlyChecksum == checksum && isRepetition(checksum));
        redirects.onlyChecksum = onlyCommand ? checksum : MIXED;
        redirects.count++;
        redirects.lastUnpipelined = unpipelined;
        long keyBits = command.streamTokens().map(RecentRedirects::getKeyBit).reduce(0, (left, right) -> left | right);
        redirects.readKeyBits |= read ? keyBits : 0;
        redirects.writtenKeyBits |= read ? 0 : keyBits;

        long sequenceNumber = command.getSequenceNumber();
        totalLifetime.addRedirect(sequenceNumber, renews);
        if (renews) {
            unwrittenRenewals.remove(redirects.lifetime.renewalNumber);
            unwrittenRenewals.put(sequenceNumber, redirects);
        }
        redirects.lifetime.addRedirect(sequenceNumber, renews);
        if (sequenceNumbersByChecksum.containsKey(checksum)
                || (sequenceNumbersByChecksum.size() < ClientConnection.MAX_UNANSWERED_COMMANDS && tryReserveEntry())) {
            sequenceNumbersByChecksum.put(checksum, sequenceNumber);
        }
        return true;
    }

    /** Records a redirect that is sent although {@link #tryAddRedirect} failed. It counts as a write of every key. */
    void addUnrecordedRedirect(long sequenceNumber) {
        totalLifetime.addRedirect(sequenceNumber, true);
        unrecordedLifetime.addRedirect(sequenceNumber, true);
    }

    void releaseMemory() {
        account.release(reservedBytes);
    }

    void recordWrittenReply(long sequenceNumber, long nowNanos) {
        lastWrittenNumber = sequenceNumber;
        totalLifetime.recordWrittenReply(sequenceNumber, nowNanos);
        unrecordedLifetime.recordWrittenReply(sequenceNumber, nowNanos);
        SlotRedirects redirects = unwrittenRenewals.remove(sequenceNumber);
        if (redirects != null) {
            redirects.lifetime.recordWrittenReply(sequenceNumber, nowNanos);
        }
    }

    boolean isExpired(long nowNanos) {
        return totalLifetime.isExpired(nowNanos);
    }

    /**
     * Returns true if a write of the key with {@code token}, or with {@code includesReads} a read, is among the
     * redirects. Another key of that key's slot has the same result with a probability of 1/64.
     */
    boolean mayContainKey(long token, boolean includesReads) {
        SlotRedirects redirects = findRedirects(KeyTokens.getSlot(token));
        long keyBits = redirects == null ? 0 : redirects.writtenKeyBits | (includesReads ? redirects.readKeyBits : 0);
        return (keyBits & getKeyBit(token)) != 0 || !unrecordedLifetime.isExpired(commandNanos);
    }

    @Nullable
    NodeAddress findTarget(int slot) {
        SlotRedirects redirects = findRedirects(slot);
        return redirects == null ? null : redirects.target;
    }

    void removeSlot(int slot) {
        SlotRedirects redirects = redirectsBySlot.remove(slot);
        if (redirects != null) {
            unwrittenRenewals.remove(redirects.lifetime.renewalNumber);
            account.release(ENTRY_BYTES);
            reservedBytes -= ENTRY_BYTES;
        }
    }

    /** Returns whether {@code command} is a redirected command that has come back, because its target refused it or is down. */
    boolean isRepetition(DataCommand command) {
        return isRepetition(computeChecksum(command));
    }

    /**
     * Returns whether {@code command} keeps coming back, and no other command of {@code slot} was redirected. Running it then overtakes
     * nothing. If it were merely identical, a write would still have the same effect, but a read would return an older value than
     * its redirected predecessor. So a {@code read} counts only from a client that evidently awaits each reply.
     */
    boolean isInLoop(int slot, DataCommand command, boolean read) {
        SlotRedirects redirects = findRedirects(slot);
        return redirects != null
                && redirects.count >= MIN_LOOP_REDIRECT_COUNT
                && (!read || (unpipelined && redirects.lastUnpipelined))
                && redirects.onlyChecksum == computeChecksum(command)
                && isRepetition(redirects.onlyChecksum);
    }

    /** Returns whether {@code command} repeats by itself a command of {@code slot} that was redirected within a pipeline. */
    boolean isRetryOfPipelinedCommand(int slot, DataCommand command) {
        SlotRedirects redirects = findRedirects(slot);
        return redirects != null && unpipelined && !redirects.lastUnpipelined && isRepetition(command);
    }

    /** A command that arrived together with its identical predecessor was sent before the redirect of that one. */
    private boolean isRepetition(long checksum) {
        Long sequenceNumber = sequenceNumbersByChecksum.get(checksum);
        return sequenceNumber != null && sequenceNumber <= Math.min(lastWrittenNumber, earlierInputEndNumber);
    }

    private @Nullable SlotRedirects findRedirects(int slot) {
        SlotRedirects redirects = redirectsBySlot.get(slot);
        if (redirects != null && redirects.lifetime.isExpired(commandNanos)) {
            removeSlot(slot);
            return null;
        }
        return redirects;
    }

    private static long getKeyBit(long token) {
        return 1L << (token & (Long.SIZE - 1));
    }

    private boolean tryReserveEntry() {
        boolean reserved = account.tryReserve(ENTRY_BYTES, BufferBudget.Priority.PIPELINED);
        reservedBytes += reserved ? ENTRY_BYTES : 0;
        return reserved;
    }

    private static long computeChecksum(DataCommand command) {
        CRC32C checksum = new CRC32C();
        List<byte[]> arguments = command.getArguments();
        for (int index = 0; index < arguments.size(); index++) {
            checksum.update(arguments.get(index));
            checksum.update(index);
        }
        return checksum.getValue();
    }
}
