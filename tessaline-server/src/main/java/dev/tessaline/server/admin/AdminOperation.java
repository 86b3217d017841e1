package dev.tessaline.server.admin;

/** The subcommands of {@code TESSALINE} on the client port. Each replies with a JSON document. */
public enum AdminOperation {
    STATUS(0),
    /** Takes the expected node count. */
    INIT(1),
    /** Like {@link #INIT}, for a cluster without replica groups. */
    INIT_INDEPENDENT(1),
    /** Takes a key. */
    LOCATE(1),
    /** Takes node names, separated by commas. */
    CHECK_STOP(1),
    PLAN_LEAVE(0),
    LEAVE(0),
    /** Takes a node name. */
    PLAN_REMOVE(1),
    /** Takes a node name. */
    REMOVE(1),
    CANCEL(0),
    PLAN_REBALANCE(0),
    /** Takes a rack name. */
    REBALANCE(1),
    /** Takes a request of {@code tessaline backup}, which may hold S3 credentials. */
    BACKUP(1),
    /** Takes a node name. */
    CONFIRM_DISK(1),
    PAUSE_HEALING(0),
    RESUME_HEALING(0),
    /** Returns a recovery plan as an {@link EncodedDocument}. */
    PLAN_RECOVERY(0),
    /** Takes the text of an {@link EncodedDocument} with a recovery request. */
    START_RECOVERY(1);

    public static final String COMMAND_NAME = "TESSALINE";

    private final int argumentCount;

    AdminOperation(int argumentCount) {
        this.argumentCount = argumentCount;
    }

    int getArgumentCount() {
        return argumentCount;
    }
}
