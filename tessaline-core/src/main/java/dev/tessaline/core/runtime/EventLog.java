package dev.tessaline.core.runtime;

/** Receives one line per operator-visible event. Messages contain no keys or values. Thread-safe. */
public interface EventLog {
    void info(String message);

    void warn(String message);
}
