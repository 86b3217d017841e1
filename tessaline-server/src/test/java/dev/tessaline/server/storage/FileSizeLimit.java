package dev.tessaline.server.storage;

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
        TestFiles.runProgram("prlimit", "--pid=" + ProcessHandle.current().pid(), "--fsize=" + limit + ":");
    }
}
