package dev.tessaline.server.backup.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.admin.Json;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.ReplicaSummary;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.NodeClient;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** The nodes that a job talks to, on their client ports. Failures are {@link ClientException}s. */
public final class BackupCluster {
    private final Function<NodeAddress, NodeClient> connector;
    private volatile MemberList memberList;

    /** Learns the members from {@code seed}. */
    public BackupCluster(NodeClient seed, Function<NodeAddress, NodeClient> connector) {
        this.connector = connector;
        this.memberList = fetchMembers(seed);
    }

    static <T> T sendRequest(NodeClient client, BackupRequest request, Class<T> replyType) {
        Object reply =
                client.executeCommand(AdminOperation.COMMAND_NAME, AdminOperation.BACKUP, Json.encodeDocument(request));
        return Json.decodeDocument(new String((byte[]) Objects.requireNonNull(reply), UTF_8), replyType);
    }

    public String getClusterId() {
        return memberList.clusterId();
    }

    NodeClient connect(MemberList.Row member) {
        return connector.apply(NodeAddress.parse(member.address()));
    }

    /** Sends a request that has a summary as its reply. A node of another cluster may have taken over a member's address. */
    ReplicaSummary fetchSummary(MemberList.Row member, BackupRequest request) throws IOException {
        try (NodeClient client = connect(member)) {
            ReplicaSummary summary =
                    sendRequest(client, new BackupRequest(BackupRequest.Kind.INSPECT), ReplicaSummary.class);
            if (!summary.clusterId().equals(getClusterId())) {
                throw new IOException(
                        "%s: a node of another cluster answers at %s".formatted(member.name(), member.address()));
            }
            return request.kind() == BackupRequest.Kind.INSPECT
                    ? summary
                    : sendRequest(client, request, ReplicaSummary.class);
        } catch (ClientException failure) {
            throw new IOException("%s: %s".formatted(member.name(), failure.getMessage()), failure);
        }
    }

    /** Sends {@code request} to the members that are UP, and returns the replies of those that answer. */
    List<ReplicaSummary> fetchAvailableSummaries(BackupRequest request) {
        List<MemberList.Row> members = refreshMembers();
        return members.stream()
                .filter(MemberList.Row::up)
                .gather(Gatherers.<MemberList.Row, Optional<ReplicaSummary>>mapConcurrent(
                        members.size(), member -> tryFetchSummary(member, request)))
                .flatMap(Optional::stream)
                .toList();
    }

    /**
     * Returns the members as the first one knows them that answers and hears a second rack, since one that is cut off shows all
     * others as DOWN. Without such a member they are those of the first one that answers, or else as they were.
     */
    List<MemberList.Row> refreshMembers() {
        MemberList selected = null;
        for (MemberList.Row member : memberList.members().stream()
                .sorted(Comparator.comparing(row -> !row.up()))
                .toList()) {
            MemberList list = tryFetchMembers(member).orElse(null);
            if (list != null
                    && list.members().stream()
                                    .filter(MemberList.Row::up)
                                    .map(MemberList.Row::rack)
                                    .distinct()
                                    .count()
                            > 1) {
                selected = list;
                break;
            }
            selected = selected == null ? list : selected;
        }
        memberList = selected == null ? memberList : selected;
        return memberList.members();
    }

    private Optional<ReplicaSummary> tryFetchSummary(MemberList.Row member, BackupRequest request) {
        try {
            return Optional.of(fetchSummary(member, request));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private Optional<MemberList> tryFetchMembers(MemberList.Row member) {
        try (NodeClient client = connect(member)) {
            return Optional.of(fetchMembers(client))
                    .filter(list -> list.clusterId().equals(getClusterId()));
        } catch (ClientException _) {
            return Optional.empty();
        }
    }

    private static MemberList fetchMembers(NodeClient client) {
        return sendRequest(client, new BackupRequest(BackupRequest.Kind.LIST_MEMBERS), MemberList.class);
    }
}
