package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.server.resp.protocol.Reply;

/** Creates the reply to an operation that has succeeded. The reply must not refer to the operation, which is reused. */
@FunctionalInterface
public interface ReplyFormat {
    /** The string that a read has found. The executor writes it straight from the record. */
    ReplyFormat VALUE =
            (operation, _) -> operation.getRecord().isHash() ? Reply.WRONG_TYPE : Reply.ofValue(operation.getRecord());

    ReplyFormat OK = (_, _) -> Reply.OK;

    /** The number in the result of an update. */
    ReplyFormat NUMBER =
            (operation, _) -> Reply.ofInteger(operation.getUpdateResult().number());

    /** The value in the result of an update, or nil. */
    ReplyFormat RESULT_VALUE =
            (operation, _) -> Reply.ofNullable(operation.getUpdateResult().value());

    /** Returns how many elements the reply may have however small the value is. */
    default int getRepeatedElementCount() {
        return 0;
    }

    /** {@code keyExisted} is the argument of {@link KeyRequest#onSuccess}. */
    Reply formatReply(KeyRequest operation, boolean keyExisted);
}
