package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;

/** The format of a read that needs nothing of the value but {@code fieldNames}, so that a MULTI block copies only those. */
public record PartialReadFormat(List<byte[]> fieldNames, ReplyFormat format) implements ReplyFormat {
    @Override
    public Reply formatReply(KeyRequest operation, boolean keyExisted) {
        return format.formatReply(operation, keyExisted);
    }
}
