package dev.tessaline.server.storage.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessaline.core.store.ClusterLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A file among the records that names their recent openings. It binds them to the metadata, which may be on another volume.
 * Each number is one line of 16 hexadecimal digits. From feature level 5, a last line may hold "cluster " and the cluster's id.
 * From level 6, a line holds "records " and the two {@link RecordIds}.
 *
 * @param directoryId a random number that the data directory keeps through rebuilds
 * @param startPosition the position of the records at the last opening
 * @param epochIds oldest first; empty if the file is missing or has no valid id
 * @param clusterId see {@link ClusterLabel}
 */
public record EpochFile(
        long directoryId, long startPosition, List<Long> epochIds, OptionalLong clusterId, RecordIds recordIds) {
    static final String NAME = "EPOCHS";

    private static final Pattern LINE_PATTERN = Pattern.compile("[0-9a-f]{16}");
    private static final Pattern CLUSTER_PATTERN = Pattern.compile("cluster ([0-9a-f]{16})");
    private static final Pattern RECORDS_PATTERN = Pattern.compile("records ([0-9a-f]{16}) ([0-9a-f]{16})");

    public static Path getPath(DataDirectory directory) {
        return directory.getRecordsDirectory().resolve(NAME);
    }

    public static EpochFile read(DataDirectory directory) throws IOException {
        Path file = getPath(directory);
        List<String> lines = Files.notExists(file)
                ? List.of()
                : Files.readString(file, ISO_8859_1).lines().toList();
        OptionalLong clusterId = lines.stream()
                .map(CLUSTER_PATTERN::matcher)
                .filter(Matcher::matches)
                .mapToLong(match -> HexFormat.fromHexDigitsToLong(match.group(1)))
                .findFirst();
        RecordIds recordIds = lines.stream()
                .map(RECORDS_PATTERN::matcher)
                .filter(Matcher::matches)
                .map(match -> new RecordIds(
                        HexFormat.fromHexDigitsToLong(match.group(1)), HexFormat.fromHexDigitsToLong(match.group(2))))
                .findFirst()
                .orElse(RecordIds.UNKNOWN);
        List<Long> numbers = lines.stream()
                .filter(LINE_PATTERN.asMatchPredicate())
                .map(HexFormat::fromHexDigitsToLong)
                .toList();
        return numbers.size() < 2
                ? new EpochFile(0, 0, List.of(), clusterId, recordIds)
                : new EpochFile(
                        numbers.get(0), numbers.get(1), numbers.subList(2, numbers.size()), clusterId, recordIds);
    }

    public EpochFile withClusterId(long newClusterId) {
        return new EpochFile(directoryId, startPosition, epochIds, OptionalLong.of(newClusterId), recordIds);
    }

    public EpochFile withRecordIds(RecordIds newRecordIds) {
        return new EpochFile(directoryId, startPosition, epochIds, clusterId, newRecordIds);
    }

    public void write(DataDirectory directory) throws IOException {
        String text = Stream.concat(Stream.of(directoryId, startPosition), epochIds.stream())
                .map(number -> HexFormat.of().toHexDigits(number) + "\n")
                .collect(Collectors.joining());
        if (!recordIds.equals(RecordIds.UNKNOWN)) {
            text += "records %016x %016x\n".formatted(recordIds.logSalt(), recordIds.tablesId());
        }
        if (clusterId.isPresent()) {
            text += "cluster %016x\n".formatted(clusterId.getAsLong());
        }
        DurableFiles.replaceFile(getPath(directory), text.getBytes(ISO_8859_1), directory::checkNotReplaced);
    }
}
