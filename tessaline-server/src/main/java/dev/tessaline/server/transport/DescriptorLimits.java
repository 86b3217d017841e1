package dev.tessaline.server.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How many of the {@code descriptorCount} files that a process may open go to connections that anybody can make. More than a
 * third always remain for peers, storage and the JVM.
 */
public record DescriptorLimits(long descriptorCount) {
    /** What the JVM, its event loops and an empty store hold. */
    private static final int BASE_DESCRIPTOR_COUNT = 256;

    private static final int CLIENT_PERCENT = 55;
    private static final int MAX_HTTP_CONNECTIONS = 128;
    private static final int MAX_PEER_HANDSHAKES = 4096;

    public static DescriptorLimits ofProcess() {
        return new DescriptorLimits(ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount());
    }

    /** Returns the lowest descriptor limit that allows {@code clientCount} clients. */
    public static long getRequiredDescriptorCount(int clientCount) {
        return Math.ceilDiv(100L * clientCount, CLIENT_PERCENT) + BASE_DESCRIPTOR_COUNT;
    }

    public int getMaxClientCount() {
        return Math.clamp((descriptorCount - BASE_DESCRIPTOR_COUNT) * CLIENT_PERCENT / 100, 1, Integer.MAX_VALUE);
    }

    public int getMaxHttpConnectionCount() {
        return Math.clamp(descriptorCount / 32, 1, MAX_HTTP_CONNECTIONS);
    }

    /** Returns how many table and blob files storage keeps open. */
    public int getMaxTableFileCount() {
        return Math.clamp(descriptorCount / 8, 1, Integer.MAX_VALUE);
    }

    /** Returns the limit on the connections of all proxies together. */
    int getMaxProxyConnectionCount() {
        return Math.clamp(descriptorCount / 8, 1, Integer.MAX_VALUE);
    }

    /** Returns the limit on connections to the peer port that have not proved the cluster secret yet. */
    int getMaxPeerHandshakeCount() {
        return Math.clamp(descriptorCount / 16, 1, MAX_PEER_HANDSHAKES);
    }
}
