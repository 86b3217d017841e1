package dev.tessaline.server.resp.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.system.TcpInfo;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClientProbeTest {
    /** Linux reports this state with tcp_syncookies=2 and tcp_timestamps=0, which a test cannot set. */
    @Test
    void handshakeWithoutAMeasuredRoundTripMayBeOlderThanTheRequestTimeout() {
        var state = new TcpInfo(true, false, false, 0, false, Duration.ZERO, Duration.ZERO);

        assertThat(Duration.ofNanos(ClientProbe.estimateHandshakeNanos(state)))
                .isGreaterThan(RespSettings.DEFAULT.requestTimeout());
    }
}
