package dev.tessaline.server.backup.format;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;

/** The format versions of backups. A part has at least that of its data files, and a manifest that of its parts. */
public final class BackupFormat {
    public static final int FIRST = 1;

    /** A record may have the floor and the times of its extension. It has no promise and no change history. */
    public static final int WITH_EXTENSIONS = 2;

    public static final int LATEST = WITH_EXTENSIONS;

    private BackupFormat() {}

    /** Returns the format that the node writes, which is the latest one that it may restore. */
    public static int getActiveVersion(LocalProcess localProcess) {
        return localProcess.isActive(FeatureLevel.LEVEL_5) ? WITH_EXTENSIONS : FIRST;
    }
}
