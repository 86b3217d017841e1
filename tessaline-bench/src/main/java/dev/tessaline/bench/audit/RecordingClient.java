package dev.tessaline.bench.audit;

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

    RecordingClient(Recording recording, NodeAddress address) throws IOException {
        this.recording = recording;
        this.node = address.toString();
        this.connection = new BlockingConnection(address);
    }

    /** Returns whether every command succeeded. After an IOException the client is unusable. */
    boolean runPipeline(Supplier<List<DataCommand>> source) throws IOException {
        pipelineId = recording.createId();
        startMicros = recording.getTimeMicros();
        List<DataCommand> commands = source.get();
        int answeredCount = 0;
        boolean successful = true;
        try {
            for (DataCommand command : commands) {
                connection.writeCommand(command.name(), command.arguments());
            }
            for (DataCommand command : commands) {
                Object reply = connection.readReply();
                String result = reply instanceof BlockingConnection.ErrorReply error ? error.code() : Call.OK;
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
            if (access.type() == Access.Type.READ && result.equals(Call.OK)) {
                Object value = reply instanceof List<?> values ? values.get(index) : reply;
                access = Access.createRead(access.key(), Access.computeDigest((byte[]) value));
            }
            recording.addCall(new Call(access, command.name(), node, pipelineId, startMicros, endMicros, result));
        }
    }
}
