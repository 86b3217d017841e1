package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.client.ClientSettings;
import dev.tessaline.server.client.ClusterIdentity;
import dev.tessaline.server.client.FakeNode;
import dev.tessaline.server.exchange.TransferProgress;
import dev.tessaline.server.exchange.TransferSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ImportCommandTest {
    @Test
    @Timeout(30)
    void aHostOfRelease060IsRefusedAlthoughItMissedTheFirstCheck(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("keys.jsonl"), "{\"key\":\"a\",\"value\":\"b\"}\n");
        var command = new ImportCommand();
        new CommandLine(command)
                .registerConverter(NodeAddress.class, NodeAddress::parse)
                .parseArgs(file.toString());
        var firstRequest = new AtomicBoolean(true);
        try (var node = new FakeNode(_ -> {
            if (firstRequest.getAndSet(false)) {
                Thread.sleep(2200);
            }
            return "tessaline_version:0.6.0";
        })) {
            var settings =
                    new TransferSettings(List.of(node.getAddress()), ClientSettings.DEFAULT, 1, new ClusterIdentity());

            assertThatThrownBy(() -> command.transferRecords(settings, new TransferProgress()))
                    .hasMessageContaining("finish the upgrade first");
        }
    }
}
