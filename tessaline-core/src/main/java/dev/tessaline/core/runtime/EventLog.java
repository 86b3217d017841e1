package dev.tessaline.core.runtime;

/** Receives one line per operator-visible event. Messages contain no keys or values. Thread-safe. */
public interface EventLog {
    /** Discards every event. */
    EventLog SILENT = new EventLog() {
        @Override
        public void info(String message) {}

        @Override
        public void warn(String message) {}
    };

    void info(String message);

    void warn(String message);
}
