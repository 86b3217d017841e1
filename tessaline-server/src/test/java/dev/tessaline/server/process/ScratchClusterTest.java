package dev.tessaline.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchClusterTest {
    @ParameterizedTest
    @ValueSource(ints = {1024, 2000, 4023, 4024, 32_768, 65_535})
    void derivesUnprivilegedPortsFromAnyEphemeralPort(int freePort) {
        NodeAddress address = ScratchCluster.createAddress(freePort);

        assertThat(address.port()).isGreaterThanOrEqualTo(1024);
        assertThat(address.getClusterPort()).isLessThanOrEqualTo(65_535);
        assertThat(freePort).isIn(address.port(), address.getClusterPort());
    }

    @Test
    void rejectsAnAddressWhoseHttpPortIsInUse() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeAddress address = new NodeAddress("127.0.0.1", socket.getLocalPort() - NodeAddress.HTTP_PORT_OFFSET);

            assertThat(ScratchCluster.hasFreePorts(address)).isFalse();
        }
    }
}
