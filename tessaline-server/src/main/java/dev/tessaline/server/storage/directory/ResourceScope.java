package dev.tessaline.server.storage.directory;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Closes the resources that were added to it, in reverse order, also if their construction or one closing failed. */
public final class ResourceScope implements Closeable {
    private final List<Closeable> resources = new ArrayList<>();

    public <T extends Closeable> T add(T resource) {
        resources.add(resource);
        return resource;
    }

    /** Passes ownership of the resources to the caller. */
    public void release() {
        resources.clear();
    }

    @Override
    public void close() throws IOException {
        if (!resources.isEmpty()) {
            try (var _ = resources.removeFirst()) {
                close();
            }
        }
    }
}
