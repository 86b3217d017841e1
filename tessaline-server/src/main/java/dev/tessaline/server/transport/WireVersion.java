package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.wire.WireFormatException;

/** The versions of the peer protocol. A process speaks those from its active feature level to its supported one. */
final class WireVersion {
    private WireVersion() {}

    /** Rejects a peer that speaks no version that {@code localProcess} speaks. */
    static void checkOverlap(LocalProcess localProcess, int peerMin, int peerMax) {
        int min = localProcess.getFeatureLevel().getNumber();
        int max = localProcess.getSupportedLevel().getNumber();
        if (Math.min(max, peerMax) < Math.max(min, peerMin)) {
            throw new WireFormatException("peer speaks wire versions [%d, %d] and this node [%d, %d]; %s"
                    .formatted(
                            peerMin, peerMax, min, max, peerMax < min ? describeRemedy(peerMax) : "upgrade this node"));
        }
    }

    /** Rejects a datagram between two members if its {@code level} is not served. A starting process may send any level. */
    static void checkDatagram(LocalProcess localProcess, FeatureLevel level, ProcessStamp sender) {
        if (!level.isAtLeast(FeatureLevel.OLDEST_SERVED)
                && sender.generation() > 0
                && localProcess.isActive(FeatureLevel.OLDEST_SERVED)) {
            throw new WireFormatException(
                    "peer is at wire version %d; %s".formatted(level.getNumber(), FeatureLevel.OLD_CLUSTER_REMEDY));
        }
    }

    private static String describeRemedy(int peerMax) {
        return peerMax < FeatureLevel.OLDEST_SERVED.getNumber() ? FeatureLevel.OLD_CLUSTER_REMEDY : "upgrade the peer";
    }
}
