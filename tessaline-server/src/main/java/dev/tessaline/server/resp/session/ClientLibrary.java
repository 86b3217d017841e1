package dev.tessaline.server.resp.session;

import java.util.Arrays;

/** The library that {@code CLIENT SETINFO} names, as far as the server's behavior depends on it. */
public enum ClientLibrary {
    JEDIS("jedis"),
    NODE_REDIS("node-redis"),
    REDIS_PY("redis-py"),
    GO_REDIS("go-redis"),
    LETTUCE("lettuce"),
    OTHER("");

    private final String namePrefix;

    ClientLibrary(String namePrefix) {
        this.namePrefix = namePrefix;
    }

    /** {@code name} must be in lower case. */
    public static ClientLibrary fromName(String name) {
        return Arrays.stream(values())
                .filter(library -> name.startsWith(library.namePrefix))
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether it sends a {@code WATCH} and its block on one connection, whatever its slot map says by then. */
    public boolean pinsTransactions() {
        return this != OTHER;
    }

    /** Returns whether it may answer one redirect by repeating or failing a whole pipeline, as ioredis does. */
    public boolean retriesWholePipelines() {
        return this == OTHER;
    }

    /** Returns whether it reads all replies of a connection before it follows a redirect or sends the next call. */
    public boolean isSynchronous() {
        return this == JEDIS || this == REDIS_PY || this == GO_REDIS;
    }
}
