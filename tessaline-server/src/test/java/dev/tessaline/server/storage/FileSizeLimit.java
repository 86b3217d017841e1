package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;

/** Makes the kernel fail this process's writes beyond a file offset, as a full disk would, until it is closed. */
final class FileSizeLimit implements Closeable {
    FileSizeLimit(long maxBytes) throws IOException {
        setSoftLimit(Long.toString(maxBytes));
    }

    @Override
    public void close() throws IOException {
        setSoftLimit("unlimited");
    }

    private static void setSoftLimit(String limit) throws IOException {
        Process process = new ProcessBuilder(
                        "prlimit", "--pid=" + ProcessHandle.current().pid(), "--fsize=" + limit + ":")
                .start();
        assertThat(process.onExit().join().exitValue()).isZero();
    }
}
