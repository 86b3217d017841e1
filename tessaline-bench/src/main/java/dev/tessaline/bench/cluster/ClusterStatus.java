package dev.tessaline.bench.cluster;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.util.List;
import java.util.Optional;

/** The fields of {@code GET /status} that tell whether a cluster has settled. */
public record ClusterStatus(
        String tokenMapDigest,
        String pendingRangesDigest,
        long unavailableRanges,
        long underReplicatedRanges,
        List<NodeStatus> nodes) {
    private static final Gson GSON = new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .create();

    /** One member, as the reporting node sees it. */
    public record NodeStatus(
            String name,
            String rack,
            String address,
            String state,
            String liveness,
            long generation,
            double ownership,
            int moveCount) {
        public boolean isSpareAndUp() {
            return state.equals("SPARE") && liveness.equals("UP");
        }

        public boolean isNormalAndUp() {
            return state.equals("NORMAL") && liveness.equals("UP");
        }
    }

    public static ClusterStatus parse(String json) {
        return GSON.fromJson(json, ClusterStatus.class);
    }

    public Optional<NodeStatus> findNode(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }
}
