package dev.tessaline.server.resp.protocol;

import java.util.concurrent.Executor;

/** The access of one connection to the {@link SpillFile}. {@code onProgress} runs on {@code loop} after each write or read. */
public record Spiller(SpillFile file, Executor loop, Runnable onProgress) {
    SpillFile.ByteQueue openQueue() {
        return file.openQueue(loop);
    }
}
