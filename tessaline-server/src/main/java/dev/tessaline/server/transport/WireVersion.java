package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.wire.WireFormatException;

/** The versions of the peer protocol. A process speaks those from its active feature level to its supported one. */
final class WireVersion {
    private WireVersion() {}

    /** Rejects a peer that speaks no version that {@code localProcess} speaks. */
    static void checkOverlap(LocalProcess localProcess, int peerMin, int peerMax) {
        int min = localProcess.getFeatureLevel().getNumber();
        int max = localProcess.getSupportedLevel().getNumber();
        if (Math.min(max, peerMax) < Math.max(min, peerMin)) {
            throw new WireFormatException("peer speaks wire versions [%d, %d] and this node [%d, %d]; upgrade %s"
                    .formatted(peerMin, peerMax, min, max, peerMax < min ? "the peer" : "this node"));
        }
    }
}
