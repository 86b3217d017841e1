package dev.tessaline.core.backup;

/** Ends a restore that cannot tell whether a client deleted a key after the command began. No repetition of the task can. */
public final class UnknownDeleteTimeException extends Exception {
    private static final long serialVersionUID = 1;

    UnknownDeleteTimeException() {
        super(
                "tombstones were purged while the command was paused or its replicas restarted, so absent keys may have been deleted "
                        + "during the command, and were not restored; a repeated command restores them whatever --changed-before is",
                null,
                false,
                false);
    }
}
