package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.LocalProcess;

/** What the peer sockets of all event loops share. */
record NetworkContext(
        PeerNetworkSettings settings,
        LocalProcess localProcess,
        HostResolver resolver,
        TransportMonitor monitor,
        DisconnectedPeers disconnectedPeers,
        LargeFrameBudget sendBudget,
        LargeFrameBudget receiveBudget,
        HandshakeExecutor proxyHandshakes) {}
