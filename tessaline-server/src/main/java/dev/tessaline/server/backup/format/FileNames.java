package dev.tessaline.server.backup.format;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The layout of a store.
 *
 * <pre>
 * backups/ID.started      the backup is running or was interrupted; it lists the parts that it builds on
 * backups/ID.committing   the manifest that is about to be written
 * backups/ID.manifest     the backup is complete
 * backups/ID.cancelled    the three files above are void, even if they are written later
 * backups/ID.full-CLUSTER the backup uses only its own files; the name stays readable if the store archives the manifest
 * data/ID/NODE/HEX.part   written by that node for that backup
 * data/ID/NODE/HEX.data
 * </pre>
 *
 * An id starts with a sequence number, which alone orders the backups. Its time is only for people.
 */
public final class FileNames {
    public static final String BACKUPS_DIRECTORY = "backups/";
    public static final String DATA_DIRECTORY = "data/";
    public static final Comparator<String> ID_ORDER =
            Comparator.comparingLong(FileNames::getSequenceNumber).thenComparing(Comparator.naturalOrder());

    private static final String CANCELLATION_SUFFIX = ".cancelled";
    private static final Pattern ID = Pattern.compile("[0-9]{6,18}-[0-9]{8}T[0-9]{6}Z-[0-9a-f]{8}");
    private static final Pattern FULL_MARKER = Pattern.compile("backups/(" + ID + ")\\.full-([0-9a-z]+)");
    private static final Pattern NODE_FILE =
            Pattern.compile("data/(" + ID + ")/[A-Za-z0-9][A-Za-z0-9._-]*/[0-9a-f]{16}\\.(part|data)(\\.tmp)?");
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The files that a backup writes to {@link #BACKUPS_DIRECTORY}, in order. */
    public enum Stage {
        STARTED,
        COMMITTING,
        MANIFEST;

        public String getFileName(String backupId) {
            return BACKUPS_DIRECTORY + backupId + getSuffix();
        }

        /** Returns the ids of those of {@code fileNames} that are of this stage and not cancelled, oldest first. */
        public List<String> findIds(Collection<String> fileNames) {
            return fileNames.stream()
                    .filter(name -> name.endsWith(getSuffix()))
                    .map(name -> name.substring(
                            BACKUPS_DIRECTORY.length(),
                            name.length() - getSuffix().length()))
                    .filter(FileNames::isBackupId)
                    .filter(id -> !fileNames.contains(getCancellationFileName(id)))
                    .sorted(ID_ORDER)
                    .toList();
        }

        private String getSuffix() {
            return "." + name().toLowerCase(Locale.ROOT);
        }
    }

    private FileNames() {}

    public static String createBackupId(long sequenceNumber, Instant time) {
        return "%06d-%s-%08x".formatted(sequenceNumber, TIME_FORMAT.format(time), RANDOM.nextInt());
    }

    public static boolean isBackupId(String text) {
        return ID.matcher(text).matches();
    }

    /** Returns whether the backup {@code backupId} started at least {@code minAge} before {@code laterId}, by the clocks of their commands. */
    public static boolean isOlderBy(String backupId, String laterId, Duration minAge) {
        return findStartTime(backupId)
                .flatMap(start -> findStartTime(laterId)
                        .map(laterStart -> !start.plus(minAge).isAfter(laterStart)))
                .orElse(false);
    }

    /** Returns the whole second at which the backup {@code backupId} started, unless the id has no valid time. */
    public static Optional<Instant> findStartTime(String backupId) {
        try {
            return Optional.of(TIME_FORMAT.parse(backupId.split("-", -1)[1], Instant::from));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    public static long getSequenceNumber(String backupId) {
        return Long.parseLong(backupId.substring(0, backupId.indexOf('-')));
    }

    public static String getCancellationFileName(String backupId) {
        return BACKUPS_DIRECTORY + backupId + CANCELLATION_SUFFIX;
    }

    public static String getFullMarkerName(String backupId, String clusterId) {
        return BACKUPS_DIRECTORY + backupId + ".full-" + clusterId;
    }

    /** Returns the cluster id of each backup that {@code fileNames} mark as a full one, by backup id. */
    public static Map<String, String> findFullBackups(Collection<String> fileNames) {
        return fileNames.stream()
                .map(FULL_MARKER::matcher)
                .filter(Matcher::matches)
                .collect(Collectors.toMap(marker -> marker.group(1), marker -> marker.group(2), (first, _) -> first));
    }

    /** Returns those of {@code fileNames}, a listing of {@link #BACKUPS_DIRECTORY}, that a cancellation has made void. */
    public static List<String> findVoidFiles(Collection<String> fileNames) {
        return fileNames.stream()
                .filter(name -> {
                    Matcher id = ID.matcher(name.substring(BACKUPS_DIRECTORY.length()));
                    return id.lookingAt()
                            && !name.contains(CANCELLATION_SUFFIX)
                            && fileNames.contains(getCancellationFileName(id.group()));
                })
                .toList();
    }

    public static String getDataDirectory(String backupId) {
        return DATA_DIRECTORY + backupId + "/";
    }

    /** Returns whether a node may have written {@code name}. No other file is read through a manifest, or deleted. */
    public static boolean isNodeFile(String name) {
        return NODE_FILE.matcher(name).matches();
    }

    static String createNodeFileName(String backupId, String nodeName, String suffix) {
        return "%s%s/%016x%s".formatted(getDataDirectory(backupId), nodeName, RANDOM.nextLong(), suffix);
    }

    /** Returns the id of the backup that wrote {@code nodeFileName}, and rejects any other name. */
    static String getBackupId(String nodeFileName) {
        Matcher matcher = NODE_FILE.matcher(nodeFileName);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected the name of a part or data file, got " + nodeFileName);
        }
        return matcher.group(1);
    }
}
