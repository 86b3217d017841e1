package dev.tessaline.server.config;

/** A setting is missing, invalid or unusable. The message names it and is meant for the operator. */
public final class ConfigurationException extends RuntimeException {
    private final boolean isTransient;

    public ConfigurationException(String message) {
        super(message);
        this.isTransient = false;
    }

    public ConfigurationException(String message, Throwable cause) {
        this(message, cause, false);
    }

    private ConfigurationException(String message, Throwable cause, boolean isTransient) {
        super(message, cause);
        this.isTransient = isTransient;
    }

    /** For a setting that may become usable without an operator, as when the clock is corrected or a name resolves. */
    static ConfigurationException createTransient(String message, Throwable cause) {
        return new ConfigurationException(message, cause, true);
    }

    /** Returns whether a supervisor should start the process again. */
    public boolean isTransient() {
        return isTransient;
    }
}
