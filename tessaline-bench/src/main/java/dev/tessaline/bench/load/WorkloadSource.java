package dev.tessaline.bench.load;

import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Outcome;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** The endless request mix of a {@link Workload}. Failed requests are not retried. */
final class WorkloadSource implements RequestSource {
    /** A prime above any key count: multiplying by it permutes the keys, so popular keys are not written together. */
    private static final long RANK_MULTIPLIER = 2_654_435_761L;

    private final Workload workload;
    private final RandomGenerator random;
    private final DiscreteSampler rankSampler;
    private final UnconfirmedKeys unconfirmedKeys = new UnconfirmedKeys();
    private final double writeProbability;
    private final double mgetProbability;
    private final double meanKeyCount;
    private int nextWriteKey;

    WorkloadSource(Workload workload, RandomGenerator random, int firstWriteKey) {
        this.workload = workload;
        this.random = random;
        this.rankSampler =
                RejectionInversionZipfSampler.of(random::nextLong, workload.keyCount(), workload.zipfExponent());
        this.nextWriteKey = firstWriteKey;
        double readKeyWeight = (1 - workload.writeFraction()) * workload.keysPerRead();
        double mgetWeight = readKeyWeight
                * workload.mgetFraction()
                * 2
                / (Workload.MIN_MGET_KEY_COUNT + Workload.MAX_MGET_KEY_COUNT);
        double totalWeight = 1 - (1 - workload.writeFraction()) * workload.mgetFraction() + mgetWeight;
        this.writeProbability = workload.writeFraction() / totalWeight;
        this.mgetProbability = mgetWeight / totalWeight;
        this.meanKeyCount = (workload.writeFraction() + readKeyWeight) / totalWeight;
    }

    /** Returns the mean number of keys in a request. */
    double getMeanKeyCount() {
        return meanKeyCount;
    }

    @Override
    public Request createRequest(LoadWorker worker, long intendedNanos) {
        double draw = random.nextDouble();
        if (draw < writeProbability) {
            OperationType type =
                    random.nextDouble() < workload.deleteFraction() ? OperationType.DELETE : OperationType.WRITE;
            int key = chooseWriteKey();
            if (tracksUnconfirmedKeys()) {
                unconfirmedKeys.recordWrite(key);
            }
            return new Request(worker, type, new int[] {key}, intendedNanos);
        }
        int[] keys = new int
                [draw < writeProbability + mgetProbability
                        ? random.nextInt(Workload.MIN_MGET_KEY_COUNT, Workload.MAX_MGET_KEY_COUNT + 1)
                        : workload.keysPerRead()];
        for (int index = 0; index < keys.length; index++) {
            int key = chooseReadKey();
            keys[index] = random.nextDouble() < workload.unconfirmedReadFraction()
                    ? unconfirmedKeys.chooseKey(random, key)
                    : key;
        }
        return new Request(worker, OperationType.READ, keys, intendedNanos);
    }

    @Override
    public void recordResult(Request request, Outcome outcome) {
        if (tracksUnconfirmedKeys() && !request.getType().isRead()) {
            unconfirmedKeys.recordOutcome(request.getFirstKey(), outcome);
        }
    }

    private boolean tracksUnconfirmedKeys() {
        return workload.unconfirmedReadFraction() > 0;
    }

    private int chooseWriteKey() {
        if (random.nextDouble() < workload.hotKeyFraction()) {
            return random.nextInt(workload.hotKeyCount());
        }
        nextWriteKey = (nextWriteKey + 1) % workload.keyCount();
        return nextWriteKey;
    }

    private int chooseReadKey() {
        if (random.nextDouble() < workload.hotKeyFraction()) {
            return random.nextInt(workload.hotKeyCount());
        }
        return (int) (rankSampler.sample() * RANK_MULTIPLIER % workload.keyCount());
    }
}
