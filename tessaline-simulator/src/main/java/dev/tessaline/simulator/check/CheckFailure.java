package dev.tessaline.simulator.check;

import org.jspecify.annotations.Nullable;

/** A violated {@link Check}. It ends the simulation. */
public final class CheckFailure extends AssertionError {
    private final Check check;

    public CheckFailure(Check check, String description) {
        this(check, description, null);
    }

    public CheckFailure(Check check, String description, @Nullable Throwable cause) {
        super(check + ": " + description, cause);
        this.check = check;
    }

    public Check getCheck() {
        return check;
    }
}
