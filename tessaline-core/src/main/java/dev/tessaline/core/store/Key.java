package dev.tessaline.core.store;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key with its token. Keys are ordered by token, then by unsigned bytes. Nobody modifies the array. */
public final class Key implements Comparable<Key>, Encodable {
    public static final int MAX_BYTES = 4096;
    /** The key bytes that one unit of {@link #getScanWeight} stands for. */
    public static final int BYTES_PER_SCAN_WEIGHT = 128;

    private final long token;
    private final byte[] bytes;

    /** Wraps a key whose token is already known. */
    public Key(long token, byte[] bytes) {
        checkLength(bytes);
        this.token = token;
        this.bytes = bytes;
    }

    /** Throws IllegalArgumentException if {@code bytes} is too long for a key. */
    public static void checkLength(byte[] bytes) {
        if (bytes.length > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "key must be at most %d bytes, got %d".formatted(MAX_BYTES, bytes.length));
        }
    }

    public static Key of(byte[] bytes) {
        return new Key(KeyTokens.computeToken(bytes), bytes);
    }

    public static Key of(String text) {
        return of(text.getBytes(StandardCharsets.UTF_8));
    }

    public static Key decode(WireReader reader) {
        return new Key(reader.readLong(), reader.readRaw(reader.readVarInt(MAX_BYTES)));
    }

    public long getToken() {
        return token;
    }

    public byte[] getBytes() {
        return bytes;
    }

    /** Returns how many records this key counts as in a page of keys, so that a limit on their count also limits their bytes. */
    public int getScanWeight() {
        return 1 + bytes.length / BYTES_PER_SCAN_WEIGHT;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(token);
        writer.writeBytes(bytes);
    }

    @Override
    public int compareTo(Key other) {
        return token != other.token ? Long.compare(token, other.token) : Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key that && token == that.token && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(token);
    }

    @Override
    public String toString() {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
