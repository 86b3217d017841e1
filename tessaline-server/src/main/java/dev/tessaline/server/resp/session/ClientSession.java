package dev.tessaline.server.resp.session;

import dev.tessaline.server.resp.limits.ValueSizeEstimator;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The identity of a connection and the settings that its client has chosen. Confined to that connection's loop. */
public final class ClientSession {
    /** What the credentials of a connection allow. */
    public enum Access {
        NONE,
        READ_ONLY,
        DATA,
        ADMIN
    }

    public final long id;
    public final String remoteAddress;
    public final String localAddress;
    public final ValueSizeEstimator valueSizes = new ValueSizeEstimator();
    private final long startNanos;
    public Access access;
    public ClientLibrary library = ClientLibrary.OTHER;

    /** Whether it is a connection to the cluster port, whose address a client takes from the slot map. */
    public boolean followsSlotMap;

    /** Set by {@code CLIENT NO-REDIRECT}. */
    public boolean redirectsDisabled;

    /** Set by {@code CLIENT MAINT_NOTIFICATIONS}. */
    public boolean subscribesToMap;

    public String user = Authenticator.DEFAULT_USER;
    public long lastCommandNanos;
    public boolean resp3;
    public final TransactionState transaction = new TransactionState();

    @Nullable
    public String name;

    @Nullable
    public String lastCommandName;

    public ClientSession(long id, Access access, Channel channel, long startNanos) {
        this.id = id;
        this.access = access;
        this.remoteAddress = formatAddress(channel.remoteAddress());
        this.localAddress = formatAddress(channel.localAddress());
        this.startNanos = startNanos;
        this.lastCommandNanos = startNanos;
    }

    public boolean isAuthenticated() {
        return access != Access.NONE;
    }

    public long getAgeSeconds(long nowNanos) {
        return TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos);
    }

    /** A channel that is already closed may have no address. */
    private static String formatAddress(@Nullable SocketAddress address) {
        return address instanceof InetSocketAddress socket ? NetUtil.toSocketAddressString(socket) : "?:0";
    }
}
