package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyReply;
import dev.tessaline.core.ring.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends pipelines to one node and records each command's result. Confined to one thread. */
final class RecordingClient implements Closeable {
    private final Recording recording;
    private final String node;
    private final BlockingConnection connection;
    private long pipelineId;
    private long startMicros;
    private boolean hasExactReplies;

    RecordingClient(Recording recording, NodeAddress address) throws IOException {
        this.recording = recording;
        this.node = address.toString();
        this.connection = new BlockingConnection(address);
    }

    /** Returns whether every command succeeded. After an IOException the client is unusable. */
    boolean runPipeline(Supplier<List<DataCommand>> source) throws IOException {
        pipelineId = recording.createId();
        startMicros = recording.getTimeMicros();
        hasExactReplies = recording.hasConditionalWrites();
        List<DataCommand> commands = source.get();
        int answeredCount = 0;
        boolean successful = true;
        try {
            for (DataCommand command : commands) {
                connection.writeCommand(command.name(), command.arguments());
            }
            for (DataCommand command : commands) {
                Object reply = connection.readReply();
                String result = ReplyDecoder.decodeResult(command, reply);
                recordCommand(command, result, reply);
                successful &= result.equals(Call.OK);
                answeredCount++;
            }
            return successful;
        } finally {
            commands.stream().skip(answeredCount).forEach(command -> recordCommand(command, Call.DISCONNECTED, null));
        }
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    private void recordCommand(DataCommand command, String result, @Nullable Object reply) {
        long endMicros = recording.getTimeMicros();
        for (int index = 0; index < command.accesses().size(); index++) {
            Access access = command.accesses().get(index);
            KeyReply keyReply = null;
            if (access.type() == Access.Type.READ && result.equals(Call.OK)) {
                Object value = reply instanceof List<?> values ? values.get(index) : reply;
                String name = ValueNames.getName(access.key(), (byte[]) value);
                access = Access.createRead(access.key(), ValueNames.getOriginDigest(name));
                keyReply = ValueNames.isTextKey(access.key()) ? new KeyReply.Value(name) : null;
            } else if (result.equals(Call.OK) && hasExactReplies) {
                keyReply = ReplyDecoder.decodeWriteReply(command, access, reply);
            }
            recording.addCall(
                    new Call(access, command.name(), node, pipelineId, startMicros, endMicros, result, keyReply));
        }
    }
}
