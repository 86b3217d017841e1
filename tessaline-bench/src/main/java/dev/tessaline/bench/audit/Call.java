package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyReply;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one command asked of one key, and its result.
 *
 * @param access for a successful read, the value that it returned
 * @param pipelineId equal for commands that were sent together, which are recorded in the order of sending
 * @param startMicros Unix time before the command was created
 * @param endMicros Unix time after its reply or the loss of the connection
 * @param result {@link #OK}, {@link #DISCONNECTED} or the code of an error reply
 * @param reply what a successful call returned, unless that tells no more than {@code access}
 */
record Call(
        Access access,
        String command,
        String node,
        long pipelineId,
        long startMicros,
        long endMicros,
        String result,
        @Nullable KeyReply reply) {
    static final String OK = "OK";
    static final String DISCONNECTED = "DISCONNECTED";
    /** The ERR for an MGET of large values that exceeds a small node's client buffers. */
    static final String REPLY_TOO_LARGE = "REPLY_TOO_LARGE";

    /** The ERR for a command that needs a feature level which the cluster has not reached. */
    static final String NEEDS_UPGRADE = "NEEDS_UPGRADE";

    /** The ERR of a report below a floor that wrong clocks have put ahead. */
    static final String WRONG_FLOOR = "WRONG_FLOOR";

    static final Set<String> REFUSALS = Set.of("NOQUORUM", "OVERLOADED", "NOTREADY");
    static final Set<String> UNCERTAIN_RESULTS = Set.of("UNCERTAIN", DISCONNECTED);

    /** Refusals of release 0.3.0, after which stock clients resend a command and so reorder writes. */
    private static final Set<String> RESENT_REFUSALS = Set.of("TRYAGAIN", "CLUSTERDOWN");

    Call(Access access, String command, String node, long pipelineId, long startMicros, long endMicros, String result) {
        this(access, command, node, pipelineId, startMicros, endMicros, result, null);
    }

    boolean isSuccessful() {
        return result.equals(OK);
    }

    boolean isResentByClients() {
        return RESENT_REFUSALS.contains(result);
    }

    boolean isRefusedUntilUpgrade() {
        return command.equals("RESTOREREPORT") && result.equals(NEEDS_UPGRADE);
    }

    boolean isRefused() {
        return REFUSALS.contains(result)
                || isResentByClients()
                || isRefusedUntilUpgrade()
                || (command.equals("MGET") && result.equals(REPLY_TOO_LARGE));
    }

    boolean isUncertain() {
        return UNCERTAIN_RESULTS.contains(result);
    }

    boolean isRead() {
        return access.type() == Access.Type.READ;
    }

    boolean isDelete() {
        return command.equals("DEL");
    }

    boolean isConditionalWrite() {
        KeyCommand update = access.update();
        return isDelete()
                || access.type() == Access.Type.UPDATE
                || (update != null && (update.condition() != KeyCommand.Condition.NONE || update.returnsOldValue()));
    }

    boolean isTimeout() {
        return result.equals("UNCERTAIN") || result.equals("NOQUORUM");
    }

    Call withReply(KeyReply newReply) {
        return new Call(access, command, node, pipelineId, startMicros, endMicros, result, newReply);
    }

    Call withAccess(Access newAccess) {
        return new Call(newAccess, command, node, pipelineId, startMicros, endMicros, result);
    }

    Call withResult(String newResult, long newEndMicros) {
        return new Call(access, command, node, pipelineId, startMicros, newEndMicros, newResult);
    }
}
