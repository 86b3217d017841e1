package dev.tessaline.bench.operations;

import static org.assertj.core.api.Assertions.assertThat;

/** A Redis client library, with default settings unless its mode names others. A failed call throws a runtime exception. */
interface StockClient extends AutoCloseable {
    enum Mode {
        PLAIN,
        CLUSTER,
        /** A cluster client with the settings that docs/clients.md recommends. */
        TUNED_CLUSTER
    }

    String get(String key);

    String set(String key, String value);

    String setWithExpiry(String key, long seconds, String value);

    long getTimeToLive(String key);

    long delete(String key);

    void setNewer(String key, long eventTimeMillis, String value);

    @Override
    void close();

    /** Checks each command once, on {@code key}. */
    default void checkCommands(String key) {
        assertThat(get(key)).as(key).isNull();
        assertThat(set(key, "Zürich\r\n東京")).as(key).isEqualTo("OK");
        assertThat(get(key)).as(key).isEqualTo("Zürich\r\n東京");
        assertThat(setWithExpiry(key, 1000, "expiring")).as(key).isEqualTo("OK");
        assertThat(getTimeToLive(key)).as(key).isBetween(900L, 1000L);
        assertThat(delete(key)).as(key).isEqualTo(1);
        assertThat(get(key)).as(key).isNull();
        long nowMillis = System.currentTimeMillis();
        setNewer(key + ":report", nowMillis, "latest");
        setNewer(key + ":report", nowMillis - 1000, "late");
        assertThat(get(key + ":report")).as(key).isEqualTo("latest");
    }
}
