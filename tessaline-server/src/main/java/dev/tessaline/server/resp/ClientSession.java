package dev.tessaline.server.resp;

import dev.tessaline.server.resp.limits.ValueSizeEstimator;
import dev.tessaline.server.resp.slots.RedirectPolicy;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The identity of a connection and the settings that its client has chosen. Confined to that connection's loop. */
final class ClientSession {
    /** What the credentials of a connection allow. */
    enum Access {
        NONE,
        READ_ONLY,
        DATA,
        ADMIN
    }

    final long id;
    final String remoteAddress;
    final String localAddress;
    final RedirectPolicy redirectPolicy = new RedirectPolicy();

    /** Whether the library sends {@code DBSIZE} to every node and adds up the replies. */
    boolean libraryAddsKeyCounts;

    final ValueSizeEstimator valueSizes = new ValueSizeEstimator();
    private final long startNanos;
    Access access;
    String user = Authenticator.DEFAULT_USER;
    long lastCommandNanos;
    boolean resp3;
    boolean inTransaction;
    boolean transactionHasCommands;

    @Nullable
    String name;

    @Nullable
    String lastCommandName;

    ClientSession(long id, Access access, Channel channel, long startNanos) {
        this.id = id;
        this.access = access;
        this.remoteAddress = formatAddress(channel.remoteAddress());
        this.localAddress = formatAddress(channel.localAddress());
        this.startNanos = startNanos;
        this.lastCommandNanos = startNanos;
    }

    long getAgeSeconds(long nowNanos) {
        return TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos);
    }

    /** A channel that is already closed may have no address. */
    private static String formatAddress(@Nullable SocketAddress address) {
        return address instanceof InetSocketAddress socket ? NetUtil.toSocketAddressString(socket) : "?:0";
    }
}
