package dev.tessaline.core.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.protocol.ForwardTicket;
import dev.tessaline.core.replication.protocol.ForwardedBatch;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MessageDispatcherTest {
    private static final long CLUSTER_ID = 7;

    private record ProxySender(long clusterId, FeatureLevel level) implements Sender {
        @Override
        public ProcessStamp getStamp() {
            return new ProcessStamp(clusterId, NodeId.NONE, 2, 0, 0);
        }

        @Override
        public FeatureLevel getFeatureLevel() {
            return level;
        }

        @Override
        public void reply(Message message) {}

        @Override
        public boolean isProxy() {
            return true;
        }
    }

    @Test
    void aProxyReachesOnlyTheReplicaTheHomeOfAKeyAndTheServiceForProxies() {
        assertThat(findDeliveredTypes(FeatureLevel.LEVEL_5, new ProxySender(CLUSTER_ID, FeatureLevel.LEVEL_5)))
                .containsExactly(
                        RequestKind.SCAN.getMessageType(),
                        RequestBatch.QUERY_TYPE,
                        RequestBatch.STORE_TYPE,
                        ForwardTicket.Probe.TYPE,
                        ForwardedBatch.TYPE,
                        180,
                        181,
                        182);
    }

    @ParameterizedTest
    @EnumSource(names = {"LEVEL_4", "LEVEL_5"})
    void aProxyReachesNoReplicaBelowLevel5(FeatureLevel proxyLevel) {
        assertThat(findDeliveredTypes(FeatureLevel.LEVEL_4, new ProxySender(CLUSTER_ID, proxyLevel)))
                .containsExactly(180, 181, 182);
    }

    @Test
    void aProxyWithoutTheClusterIdGetsOnlyTheView() {
        assertThat(findDeliveredTypes(
                        FeatureLevel.LEVEL_5, new ProxySender(ProcessStamp.NO_CLUSTER, FeatureLevel.LEVEL_5)))
                .containsExactly(180);
    }

    private static List<Integer> findDeliveredTypes(FeatureLevel nodeLevel, Sender sender) {
        var node = new LocalProcess(1, () -> 0);
        node.setIdentity(CLUSTER_ID, new NodeId(1), 1);
        node.setFeatureLevel(nodeLevel);
        var dispatcher = new MessageDispatcher(node);
        List<Integer> deliveredTypes = new ArrayList<>();
        IntStream.range(0, 256).forEach(type -> {
            dispatcher.register(type, (_, _) -> deliveredTypes.add(type));
            dispatcher.dispatch(sender, type, new WireReader(new byte[0]));
        });
        return deliveredTypes;
    }
}
