package dev.tessaline.checker.conditional;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The sequential specification: one key that executes one command at a time. */
final class KeySpecification {
    private @Nullable String value;
    private boolean expiring;

    /** Executes {@code command}. An optional SET writes if its condition holds. */
    KeyReply executeCommand(KeyCommand command) {
        String oldValue = value;
        return switch (command.type()) {
            case GET -> new KeyReply.Value(oldValue);
            case EXISTS -> KeyReply.ofBoolean(oldValue != null);
            case SET -> {
                boolean written = isConditionMet(command);
                if (written) {
                    value = command.operand();
                    expiring = command.expiring();
                }
                yield command.returnsOldValue() ? new KeyReply.Value(oldValue) : KeyReply.ofBoolean(written);
            }
            case DEL -> {
                value = null;
                expiring = false;
                yield KeyReply.ofBoolean(oldValue != null);
            }
            case INCRBY -> {
                OptionalLong oldNumber = oldValue == null ? OptionalLong.of(0) : parseInteger(oldValue);
                if (oldNumber.isEmpty()) {
                    yield new KeyReply.NotAnInteger();
                }
                long sum = Math.addExact(oldNumber.getAsLong(), Long.parseLong(command.operand()));
                value = Long.toString(sum);
                yield new KeyReply.Numeric(sum);
            }
            case APPEND -> {
                value = (oldValue == null ? "" : oldValue) + command.operand();
                yield new KeyReply.Numeric(value.length());
            }
        };
    }

    /** Removes the value if it has an expiry, and returns whether it had. */
    boolean tryExpire() {
        boolean expired = expiring;
        if (expired) {
            value = null;
            expiring = false;
        }
        return expired;
    }

    private boolean isConditionMet(KeyCommand command) {
        return switch (command.condition()) {
            case NONE -> true;
            case NX -> value == null;
            case XX -> value != null;
            case IFEQ -> value != null && value.equals(command.expectedValue());
        };
    }

    /** Accepts only the canonical decimal form, as Redis does. */
    static OptionalLong parseInteger(String text) {
        try {
            long number = Long.parseLong(text);
            return Long.toString(number).equals(text) ? OptionalLong.of(number) : OptionalLong.empty();
        } catch (NumberFormatException _) {
            return OptionalLong.empty();
        }
    }
}
