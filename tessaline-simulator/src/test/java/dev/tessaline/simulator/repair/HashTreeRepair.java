package dev.tessaline.simulator.repair;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The alternative to change cursors: a hash tree over tokens with fan-out 16 that every write updates. A pull descends
 * into the nodes that differ, lists the headers of the differing leaves, and fetches the missing records.
 */
final class HashTreeRepair {
    static final RpcMethod<Items<KeyedValue>, Empty> REPLAY_HINTS =
            new RpcMethod<>(143, Lane.BULK, Items.createDecoder(KeyedValue::decode), Empty::decode);
    private static final RpcMethod<Items<TreeNode>, Items<TreeNode>> COMPARE = new RpcMethod<>(
            140, Lane.BULK, Items.createDecoder(TreeNode::decode), Items.createDecoder(TreeNode::decode));
    private static final RpcMethod<TokenRange, Items<RecordHeader>> LIST =
            new RpcMethod<>(141, Lane.BULK, TokenRange::decode, Items.createDecoder(RecordHeader::decode));
    private static final RpcMethod<Key, KeyedValue> FETCH =
            new RpcMethod<>(142, Lane.BULK, Key::decode, KeyedValue::decode);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    final SimulatedHost host;
    final Rpc rpc;
    private final RecordStore store;
    private final long[][] levels;

    record Items<T extends Encodable>(List<T> items) implements Encodable {
        static <T extends Encodable> Function<WireReader, Items<T>> createDecoder(Function<WireReader, T> itemDecoder) {
            return reader -> new Items<>(reader.readList(itemDecoder));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeList(items);
        }
    }

    private record TreeNode(int level, int index, long hash) implements Encodable {
        static TreeNode decode(WireReader reader) {
            return new TreeNode(reader.readVarInt(), reader.readVarInt(), reader.readLong());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeVarInt(level);
            writer.writeVarInt(index);
            writer.writeLong(hash);
        }
    }

    HashTreeRepair(SimulatedHost host, long id, int depth) {
        this.host = host;
        SimulatedProcess process = host.startProcess(0);
        process.getLocalProcess().setIdentity(1, new NodeId(id), 1);
        SimulatedLoop loop = process.getControlLoop();
        store = loop.store();
        rpc = new Rpc(loop.environment(), loop.transport(), loop.dispatcher());
        levels = IntStream.rangeClosed(0, depth)
                .mapToObj(level -> new long[1 << (4 * level)])
                .toArray(long[][]::new);
        rpc.register(
                COMPARE,
                (_, nodes, reply) -> reply.accept(new Items<>(nodes.items.stream()
                        .filter(node -> levels[node.level][node.index] != node.hash)
                        .toList())));
        rpc.register(
                LIST,
                (_, range, reply) -> store.scanHeaders(
                        range, null, 1 << 20, Callback.of(page -> reply.accept(new Items<>(page.items())), _ -> {})));
        rpc.register(
                FETCH,
                (_, key, reply) -> store.read(
                        key,
                        Callback.<@Nullable VersionedValue>of(
                                value -> reply.accept(new KeyedValue(key, Objects.requireNonNull(value))), _ -> {})));
        rpc.register(REPLAY_HINTS, (_, hints, reply) -> {
            hints.items.forEach(this::mergeRecord);
            reply.accept(Empty.INSTANCE);
        });
    }

    void mergeRecord(KeyedValue record) {
        VersionedValue previous = host.getDisk().getImage().getValue(record.key());
        if (record.value().supersedes(previous)) {
            host.getDisk().mergeRecord(record);
            long delta = hashValue(record.value()) ^ (previous == null ? 0 : hashValue(previous));
            for (int level = 1; level < levels.length; level++) {
                levels[level][(int) (record.key().getToken() >>> (64 - 4 * level))] ^= delta;
            }
        }
    }

    void pullFrom(HashTreeRepair source) {
        compareChildren(source.host.getAddress(), new TreeNode(0, 0, 0));
    }

    private void compareChildren(NodeAddress source, TreeNode parent) {
        int level = parent.level + 1;
        if (level == levels.length) {
            long first = (long) parent.index << (64 - 4 * parent.level);
            TokenRange range = new TokenRange(first, first | (-1L >>> (4 * parent.level)));
            rpc.call(
                    LIST,
                    source,
                    range,
                    TIMEOUT,
                    (_, headers) -> headers.items.forEach(header -> fetchIfMissing(source, header)),
                    () -> {});
            return;
        }
        List<TreeNode> children = IntStream.range(16 * parent.index, 16 * parent.index + 16)
                .mapToObj(index -> new TreeNode(level, index, levels[level][index]))
                .toList();
        rpc.call(
                COMPARE,
                source,
                new Items<>(children),
                TIMEOUT,
                (_, differing) -> differing.items.forEach(node -> compareChildren(source, node)),
                () -> {});
    }

    private void fetchIfMissing(NodeAddress source, RecordHeader header) {
        store.readHeader(
                header.key(),
                Callback.<@Nullable RecordHeader>of(
                        local -> {
                            if (header.supersedes(local)) {
                                rpc.call(
                                        FETCH,
                                        source,
                                        header.key(),
                                        TIMEOUT,
                                        (_, record) -> mergeRecord(record),
                                        () -> {});
                            }
                        },
                        _ -> {}));
    }

    private static long hashValue(VersionedValue value) {
        return new SplittableRandom(value.version().writeId()).nextLong();
    }
}
