package dev.tessaline.server.transport;

import dev.tessaline.core.wire.WireFormatException;

/** The versions of the peer protocol that this release speaks. */
final class WireVersion {
    static final int MIN = 1;
    static final int MAX = 1;

    private WireVersion() {}

    /** Returns the highest version that both sides speak. */
    static int negotiate(int peerMin, int peerMax) {
        int version = Math.min(MAX, peerMax);
        if (version < Math.max(MIN, peerMin)) {
            throw new WireFormatException(
                    "peer speaks wire versions [%d, %d] and this node [%d, %d]".formatted(peerMin, peerMax, MIN, MAX));
        }
        return version;
    }
}
