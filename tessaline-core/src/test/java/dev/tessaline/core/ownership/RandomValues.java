package dev.tessaline.core.ownership;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.persistence.RangeProof;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenRange;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Ownership values from small domains, so that equal epochs and equal entries are frequent. */
final class RandomValues {
    private final RandomGenerator random;

    RandomValues(long seed) {
        random = new SplittableRandom(seed);
    }

    int nextInt(int bound) {
        return random.nextInt(bound);
    }

    Entry nextEntry() {
        Epoch epoch = new Epoch(nextTerm(), nextInt(2));
        Epoch reservedEpoch = new Epoch(Term.max(epoch.term(), nextTerm()), 2 + nextInt(2));
        return new Entry(
                epoch,
                nextNode(),
                nextInt(3) == 0 ? nextProcess() : null,
                nextProcess(),
                nextInt(3) == 0 ? reservedEpoch : null);
    }

    Claim nextClaim() {
        return new Claim(nextTerm(), nextInt(Member.RACK_COUNT), nextNode());
    }

    RangeDescriptor nextDescriptor() {
        return new RangeDescriptor(
                Stream.generate(this::nextEntry).limit(Member.RACK_COUNT).toList(),
                Stream.generate(this::nextClaim).limit(nextInt(4)).toList());
    }

    RangeRecord nextRecord() {
        RangeDescriptor descriptor = nextDescriptor();
        return new RangeRecord(
                nextElement(Stage.values()),
                descriptor,
                random.nextBoolean() ? descriptor.claims() : List.of(),
                random.nextBoolean(),
                nextElement(RangeProof.values()));
    }

    RangeReport nextReport() {
        return new RangeReport(
                nextProcess(),
                nextRecord(),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean());
    }

    RangeRequest nextRequest() {
        return switch (nextElement(RangeRequest.Kind.values())) {
            case POLL -> new RangeRequest.Poll();
            case EXCHANGE -> new RangeRequest.Exchange(nextReport());
            case RECORD_ENTRY -> new RangeRequest.RecordEntry(nextInt(Member.RACK_COUNT), nextEntry());
            case RECORD_CLAIM -> new RangeRequest.RecordClaim(nextClaim());
        };
    }

    /** Returns a range whose bounds are near zero or at the ends of the ring. */
    TokenRange nextRange() {
        long first = nextInt(10) == 0 ? Long.MIN_VALUE : nextInt(20);
        return new TokenRange(first, nextInt(10) == 0 ? Long.MAX_VALUE : Math.max(first, 0) + nextInt(5));
    }

    private <T> T nextElement(T[] elements) {
        return elements[nextInt(elements.length)];
    }

    private Term nextTerm() {
        return new Term(1 + nextInt(2), nextInt(2));
    }

    private NodeId nextNode() {
        return new NodeId(1 + nextInt(2));
    }

    private ProcessRef nextProcess() {
        return new ProcessRef(nextNode(), nextInt(2));
    }
}
