package dev.tessaline.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Closes the resources of a construction that failed part-way, in reverse order. */
final class ResourceScope implements Closeable {
    private final List<Closeable> resources = new ArrayList<>();

    <T extends Closeable> T add(T resource) {
        resources.add(resource);
        return resource;
    }

    /** Passes ownership of the resources to the caller. */
    void release() {
        resources.clear();
    }

    @Override
    public void close() throws IOException {
        while (!resources.isEmpty()) {
            resources.removeLast().close();
        }
    }
}
