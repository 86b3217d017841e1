package dev.tessaline.core.wire;

/** Signals truncated or invalid encoded input. */
public final class WireFormatException extends RuntimeException {
    public WireFormatException(String message) {
        super(message);
    }

    public WireFormatException(IllegalArgumentException cause) {
        super(cause.getMessage(), cause);
    }
}
