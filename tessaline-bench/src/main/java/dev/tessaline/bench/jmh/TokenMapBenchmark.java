package dev.tessaline.bench.jmh;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenAllocator;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Lookups and updates on the token map of 1,000 nodes with 256 tokens each. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Fork(3)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
public class TokenMapBenchmark {
    private static final int CLUSTER_SIZE = 1000;
    private static final long TOKEN_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Member> members = new ArrayList<>();
    private final Member joiner;
    private TokenMap map = TokenMap.EMPTY;
    private long token;

    public TokenMapBenchmark() {
        for (int index = 0; index < CLUSTER_SIZE; index++) {
            members.add(createMember(index % Member.RACK_COUNT, NodeState.NORMAL));
            map = map.withMember(members.getLast());
        }
        joiner = createMember(1, NodeState.JOINING);
    }

    private Member createMember(int rack, NodeState state) {
        NodeId id = new NodeId(random.nextLong());
        TokenChoices tokens = TokenAllocator.chooseTokens(map, id, rack, TokenChoices.MAX_TOKEN_COUNT);
        return new Member(id, "n" + id, rack, new NodeAddress("localhost", 7379), state, tokens, 1, 0, 1);
    }

    /** Each token depends on the previous result, so the processor cannot overlap lookups. */
    @Benchmark
    @OutputTimeUnit(TimeUnit.NANOSECONDS)
    public long findThreeReplicas() {
        long idSum = 0;
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            idSum += map.getTarget(token, rack).value();
        }
        token = (token + idSum) * TOKEN_MULTIPLIER;
        return token;
    }

    @Benchmark
    public TokenMap addMember() {
        return map.withMember(joiner);
    }

    @Benchmark
    public TokenMap changeState() {
        return map.withMember(members.getFirst().withState(NodeState.LEAVING));
    }

    @Benchmark
    public TokenMap dropMember() {
        return map.withMember(members.getFirst().withState(NodeState.LEFT));
    }

    @Benchmark
    public TokenMap buildFromScratch() {
        return TokenMap.of(members);
    }
}
