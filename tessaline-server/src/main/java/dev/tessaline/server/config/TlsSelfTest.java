package dev.tessaline.server.config;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;

/**
 * Runs a TLS handshake of a node with itself, in memory. Loading the files does not show that a key belongs to another
 * certificate, or that a certificate has expired or has another authority.
 */
final class TlsSelfTest {
    private TlsSelfTest() {}

    /** Throws a {@link ConfigurationException} that starts with {@code requirement} if the handshake fails. */
    static void verifyHandshake(SslContext serverContext, SslContext clientContext, String requirement) {
        EmbeddedChannel server = new EmbeddedChannel(serverContext.newHandler(UnpooledByteBufAllocator.DEFAULT));
        EmbeddedChannel client = new EmbeddedChannel(clientContext.newHandler(UnpooledByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()) {
                deliverRecords(client, server);
                deliverRecords(server, client);
            }
        } catch (DecoderException failure) {
            throw new ConfigurationException("%s (%s)".formatted(requirement, failure.getMessage()), failure);
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void deliverRecords(EmbeddedChannel source, EmbeddedChannel destination) {
        while (!source.outboundMessages().isEmpty()) {
            destination.writeInbound(source.outboundMessages().remove());
        }
    }
}
