package dev.tessaline.server.config;

/** A setting is missing, invalid or unusable. The message names it and is meant for the operator. */
public final class ConfigurationException extends RuntimeException {
    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
