package dev.tessaline.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.storage.OfflineReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "inspect",
        description = {
            "List the records in the data directory of a stopped node.",
            "The tab-separated columns are the key with \\xNN escapes, the version's timestamp in microseconds, its write id,"
                    + " 'value', 'hash' or 'tombstone', and the expiry in Unix milliseconds."
        })
final class InspectCommand implements Callable<Integer> {
    @Option(names = "--data-dir", paramLabel = "DIRECTORY", required = true, description = "The node's data directory.")
    private Path dataDirectory = Path.of("");

    @Override
    public Integer call() throws IOException {
        PrintWriter output = new PrintWriter(System.out, false, UTF_8);
        try {
            OfflineReader.forEachHeader(dataDirectory, header -> output.println(formatHeader(header)));
        } finally {
            output.flush();
        }
        return CommandLine.ExitCode.OK;
    }

    private static String formatHeader(RecordHeader header) {
        return escapeKey(header.key()) + "\t"
                + header.version().withoutPendingErasure().timestampMicros() + "\t"
                + header.version().writeId()
                + (header.tombstone() ? "\ttombstone\t" : header.isHash() ? "\thash\t" : "\tvalue\t")
                + header.expiresAtMillis();
    }

    private static String escapeKey(Key key) {
        StringBuilder text = new StringBuilder();
        for (byte character : key.getBytes()) {
            if (character > ' ' && character <= '~' && character != '\\') {
                text.append((char) character);
            } else {
                text.append("\\x").append(HexFormat.of().toHexDigits(character));
            }
        }
        return text.toString();
    }
}
