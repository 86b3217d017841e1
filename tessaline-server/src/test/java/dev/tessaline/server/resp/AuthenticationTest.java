package dev.tessaline.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.resp.TestServer.Client;
import dev.tessaline.server.resp.session.Passwords;
import dev.tessaline.server.resp.session.RespSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A port with a client password and no admin password, as a proxy may have. */
class AuthenticationTest {
    private TestServer server;
    private Client client;

    @BeforeEach
    void startServer() throws IOException {
        var passwords = new Passwords(List.of(), List.of("secret"), List.of());
        server = new TestServer(new RespSettings(() -> passwords, 10, 1 << 20, RespSettings.DEFAULT.requestTimeout()));
        client = server.connect();
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void clientPasswordAllowsNoAdministration() throws IOException {
        assertThat(client.runInline("AUTH secret")).isEqualTo("+OK");

        assertThat(client.runInline("CLIENT LIST")).startsWith("-NOPERM ");
        assertThat(client.runInline("SLOWLOG RESET")).startsWith("-NOPERM ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"AUTH wrong", "HELLO 2 AUTH default wrong"})
    void eachWrongPasswordDelaysTheNextAttempt(String attempt) throws IOException {
        long startNanos = System.nanoTime();
        client.send((attempt + "\r\n").repeat(3) + "AUTH secret\r\n");

        for (int count = 0; count < 3; count++) {
            assertThat(client.readReply()).startsWith("-WRONGPASS ");
        }
        assertThat(client.readReply()).isEqualTo("+OK");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(290));
    }
}
