package dev.tessaline.server.process;

import dev.tessaline.core.runtime.EventLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the core's events to the process log. */
final class LoggingEventLog implements EventLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoggingEventLog.class);

    private final String nodeName;

    LoggingEventLog(String nodeName) {
        this.nodeName = nodeName;
    }

    @Override
    public void info(String message) {
        LOGGER.info("{}: {}", nodeName, message);
    }

    @Override
    public void warn(String message) {
        LOGGER.warn("{}: {}", nodeName, message);
    }
}
