package dev.tessaline.core.repair.source;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.BlockHashes;
import dev.tessaline.core.repair.protocol.FingerprintProtocol;
import dev.tessaline.core.repair.protocol.FingerprintProtocol.Reply;
import dev.tessaline.core.repair.protocol.FingerprintProtocol.Request;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import java.util.List;
import java.util.function.Consumer;

/** Serves {@link FingerprintProtocol} in any role, and drops a request if storage fails. Confined to the control loop. */
public final class FingerprintSource {
    private final PullContext context;
    private final ThrottledServer server;
    private final RecordStore store;

    public FingerprintSource(PullContext context, Throttle sendThrottle) {
        this.context = context;
        this.server = new ThrottledServer(context, sendThrottle);
        this.store = context.copy().getStore().openBackgroundSession();
    }

    public void registerHandlers() {
        server.register(
                FingerprintProtocol.SCAN_FINGERPRINTS,
                (request, _, permit, reply) -> scanFingerprints(request, permit, reply));
    }

    private void scanFingerprints(Request request, Throttle.Permit permit, Consumer<Reply> reply) {
        List<Interval<ReplicaState>> states = getStates(request);
        Consumer<Page<RecordHeader>> onPage = page -> {
            if (!states.equals(getStates(request))) {
                scanFingerprints(request, permit, reply);
                return;
            }
            context.rate().recordBackupActivity();
            permit.release(BlockHashes.estimateScanBytes(page));
            reply.accept(new Reply(
                    states,
                    page.items().stream()
                            .filter(header -> !header.hasOpenPromise())
                            .map(FingerprintProtocol::computeFingerprint)
                            .toList(),
                    page.complete() ? null : page.items().getLast().key()));
        };
        store.scanHeaders(
                request.range(),
                request.afterKey(),
                context.settings().pageHeaderCount(),
                Callback.of(onPage, _ -> permit.release(0)));
    }

    private List<Interval<ReplicaState>> getStates(Request request) {
        return context.copy().getPublishedRanges().getSnapshot().getIntervals(request.range());
    }
}
