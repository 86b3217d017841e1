package dev.tessaline.core.node.discovery;

import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.context.NodeMessages.Hello;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.node.identity.IdentityRecord;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.WireReader;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the cluster's name in the data directory, and compares it with {@code --cluster-name} at each start. A member
 * without a name takes the given one, so a rolling restart names a cluster. Confined to the control loop.
 */
public final class ClusterNameCheck {
    private static final String KEY = "node/cluster-name";
    private static final int FORMAT_VERSION = 1;
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    private final ControlContext context;
    private final ClusterName configuredName;
    private final ClusterName storedName;

    ClusterNameCheck(ControlContext context) {
        this.context = context;
        this.configuredName = context.settings().clusterName();
        byte[] bytes = context.metadata().load(KEY).get(KEY);
        this.storedName = bytes == null ? ClusterName.NONE : new WireReader(bytes).read(ClusterNameCheck::decodeRecord);
    }

    private static ClusterName decodeRecord(WireReader reader) {
        reader.readFormatVersion(KEY, FORMAT_VERSION);
        return ClusterName.decode(reader);
    }

    public ClusterName getName() {
        return storedName.isSet() ? storedName : configuredName;
    }

    /** Must be part of the batch that starts the process as a member, so that a rejected start names nothing. */
    public void addName(MetadataBatch batch) {
        batch.put(KEY, writer -> {
            writer.writeByte(FORMAT_VERSION);
            getName().encode(writer);
        });
    }

    /** Runs {@code onAccepted} unless a required name is missing, or the directory or one of the stored {@code members} has another. */
    public void checkName(List<Member> members, Runnable onAccepted, Consumer<String> onRejected) {
        boolean isBlank = IdentityRecord.load(context.metadata()) == null;
        if (!getName().isSet() && context.settings().requiresClusterName()) {
            if (isBlank) {
                onRejected.accept(
                        "a blank node whose --listen is not a loopback address needs --cluster-name, so that a wrong seed cannot"
                                + " lead it into another cluster; if its cluster has no name yet, first restart the members with that flag");
            } else {
                context.getLog()
                        .warn(
                                "the cluster has no name, so no blank node can join it or rebuild a lost disk; restart each member with --cluster-name");
                onAccepted.run();
            }
        } else if (!configuredName.isSet() || configuredName.equals(storedName) || isBlank) {
            onAccepted.run();
        } else if (storedName.isSet()) {
            onRejected.accept("the data directory belongs to cluster %s, but --cluster-name is %s"
                    .formatted(storedName, configuredName));
        } else {
            comparePeerNames(
                    members.stream()
                            .filter(member -> !member.state().isDeparted())
                            .toList(),
                    onAccepted,
                    onRejected);
        }
    }

    private void comparePeerNames(List<Member> members, Runnable onAccepted, Consumer<String> onRejected) {
        context.createPoll(NodeMessages.HELLO, POLL_TIMEOUT)
                .collectReplies(members, new Hello(null, configuredName), replies -> {
                    for (Member member : members) {
                        Hello reply = replies.get(member.id());
                        if (reply != null
                                && reply.clusterName().isSet()
                                && !reply.clusterName().equals(configuredName)) {
                            onRejected.accept("member %s has the cluster name %s, but --cluster-name is %s"
                                    .formatted(member.name(), reply.clusterName(), configuredName));
                            return;
                        }
                    }
                    onAccepted.run();
                });
    }
}
