package dev.tessaline.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.NodeAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchClusterTest {
    @ParameterizedTest
    @ValueSource(ints = {1024, 2000, 3023, 3024, 32_768, 65_535})
    void derivesUnprivilegedPortsFromAnyEphemeralPort(int freePort) {
        NodeAddress address = ScratchCluster.createAddress(freePort);

        assertThat(address.port()).isGreaterThanOrEqualTo(1024);
        assertThat(address.getHttpPort()).isLessThanOrEqualTo(65_535);
        assertThat(freePort).isIn(address.port(), address.getHttpPort());
    }
}
