package dev.tessaline.server.transport;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Metrics;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the bytes of stores that proxies have outstanding on one event loop, by not reading their connections. The
 * excess then waits in the proxies, where new writes stay before their store and fail with a certain outcome. A refusal
 * by a full storage queue would leave them uncertain. Confined to that loop.
 */
final class ProxyFlowControl {
    /** Exceeds a coordinator's window of batches, unless they have large values. */
    static final long MAX_CONNECTION_BYTES = 2 << 20;

    private final long maxTotalBytes;
    private final Metrics.Counter pauses;
    private final Set<Account> accounts = new LinkedHashSet<>();
    private long totalBytes;
    private boolean allPaused;

    ProxyFlowControl(long maxTotalBytes, Metrics.Counter pauses) {
        this.maxTotalBytes = maxTotalBytes;
        this.pauses = pauses;
    }

    /** The outstanding bytes of one connection. They count toward the total also after it has closed. */
    final class Account {
        private final Channel channel;
        private long outstandingBytes;

        private Account(Channel channel) {
            this.channel = channel;
        }

        Cancellable reserveBytes(int sizeBytes) {
            addBytes(sizeBytes);
            return () -> addBytes(-sizeBytes);
        }

        private void addBytes(int deltaBytes) {
            outstandingBytes += deltaBytes;
            totalBytes += deltaBytes;
            // A change costs a system call per connection, so reading resumes only at half of the limit.
            if (allPaused ? totalBytes <= maxTotalBytes / 2 : totalBytes > maxTotalBytes) {
                allPaused = !allPaused;
                List.copyOf(accounts).forEach(Account::updateReading);
            } else {
                updateReading();
            }
        }

        private void updateReading() {
            boolean reading = !allPaused && outstandingBytes <= MAX_CONNECTION_BYTES;
            if (reading != channel.config().isAutoRead()) {
                channel.config().setAutoRead(reading);
                pauses.add(reading ? 0 : 1);
            }
        }
    }

    Account openAccount(Channel channel) {
        Account account = new Account(channel);
        accounts.add(account);
        account.updateReading();
        var _ = channel.closeFuture().addListener(_ -> accounts.remove(account));
        return account;
    }
}
