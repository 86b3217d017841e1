package dev.tessaline.server.resp.diagnostics;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;

/** Prepares keys, which are arbitrary bytes, for display. */
public final class KeyText {
    private static final int MAX_KEY_BYTES = 128;

    private KeyText() {}

    /** Replaces the end of a long key with its length, as the slow log of Redis does. */
    static byte[] truncateKey(byte[] key) {
        if (key.length <= MAX_KEY_BYTES) {
            return key;
        }
        String prefix = new String(key, 0, MAX_KEY_BYTES, ISO_8859_1);
        return (prefix + "... (" + (key.length - MAX_KEY_BYTES) + " more bytes)").getBytes(ISO_8859_1);
    }

    /** Returns printable ASCII, which redis-cli reads back as {@code key} between double quotes. */
    public static String escapeKey(byte[] key) {
        StringBuilder text = new StringBuilder();
        for (byte value : key) {
            if (value < ' ' || value > '~') {
                text.append("\\x").append(HexFormat.of().toHexDigits(value));
            } else {
                text.append(value == '\\' || value == '"' ? "\\" : "").append((char) value);
            }
        }
        return text.toString();
    }
}
