package dev.tessaline.core.health;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Something that an operator should know. It is served over HTTP, so its text must contain no key or value.
 *
 * @param node the name of the node that has the problem, or null if the whole cluster has it
 * @param cause what was observed, as a clause that names the node
 * @param advice what to do, or null if nothing must be done
 */
public record Problem(
        ProblemKind kind,
        @Nullable String node,
        String cause,
        @Nullable String advice) implements Encodable {
    public static final Comparator<Problem> MOST_URGENT_FIRST =
            Comparator.comparing(Problem::getSeverity).thenComparing(Problem::kind);

    public static Problem decode(WireReader reader) {
        return new Problem(
                ProblemKind.fromName(reader.readString()),
                readOptionalString(reader),
                reader.readString(),
                readOptionalString(reader));
    }

    private static @Nullable String readOptionalString(WireReader reader) {
        String text = reader.readString();
        return text.isEmpty() ? null : text;
    }

    /** Returns the kind and the node, which identify a problem while its numbers change. */
    public String getLabel() {
        return node == null ? kind.name() : kind + " of " + node;
    }

    public Severity getSeverity() {
        return kind.getSeverity();
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(kind.name());
        writer.writeString(Objects.requireNonNullElse(node, ""));
        writer.writeString(cause);
        writer.writeString(Objects.requireNonNullElse(advice, ""));
    }
}
