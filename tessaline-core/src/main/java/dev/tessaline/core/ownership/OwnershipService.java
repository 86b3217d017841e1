package dev.tessaline.core.ownership;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.peer.CopyLocator;
import dev.tessaline.core.ownership.peer.DescriptorExchange;
import dev.tessaline.core.ownership.peer.RangeClient;
import dev.tessaline.core.ownership.peer.RangeServer;
import dev.tessaline.core.ownership.persistence.ProcessChain;
import dev.tessaline.core.ownership.persistence.RangeProof;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.RangeRecordCodec;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ownership.procedure.RangeReconciler;
import dev.tessaline.core.ownership.settings.DiskTrust;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ownership.state.RollbackEvidence;
import dev.tessaline.core.ownership.state.StoreMonitor;
import dev.tessaline.core.ownership.status.OwnershipEvents;
import dev.tessaline.core.ownership.status.OwnershipStatus;
import dev.tessaline.core.ownership.transfer.RangeTransfer;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.MembershipControl;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.time.BootClockCheck;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the ownership protocol of one node: it compares the token map with the local ranges, moves them by handoff and
 * takeover, and publishes NORMAL or LEFT when a join or a leave is complete. Confined to the control loop.
 *
 * <p>{@link RangeTable} holds the state, {@link RangeReconciler} runs each {@link RangeProcedure} on it, and {@link
 * RangeCommitter} orders the disk, the data loops and the network.
 */
public final class OwnershipService {
    private final OwnershipSettings settings;
    private final Environment environment;
    private final Rpc rpc;
    private final LocalProcess localProcess;
    private final ClusterView clusterView;
    private final MembershipControl membershipControl;
    private final MetadataStore metadataStore;
    private final DataPlaneBarrier barrier;
    private final RangeTransfer rangeTransfer;
    private final PublishedRanges publishedRanges;
    private @Nullable Components components;

    /** The parts that exist once the identity of the node is known. */
    private record Components(
            ProcessRef process,
            StartMode mode,
            RangeTable table,
            RangeCommitter committer,
            StatusReporter reporter,
            DelayedConfirmation confirmation,
            CopyLocator locator) {}

    public OwnershipService(
            OwnershipSettings settings,
            Environment environment,
            Rpc rpc,
            LocalProcess localProcess,
            ClusterView clusterView,
            MembershipControl membershipControl,
            MetadataStore metadataStore,
            DataPlaneBarrier barrier,
            RangeTransfer rangeTransfer,
            PublishedRanges publishedRanges) {
        this.settings = settings;
        this.environment = environment;
        this.rpc = rpc;
        this.localProcess = localProcess;
        this.clusterView = clusterView;
        this.membershipControl = membershipControl;
        this.metadataStore = metadataStore;
        this.barrier = barrier;
        this.rangeTransfer = rangeTransfer;
        this.publishedRanges = publishedRanges;
    }

    /** Adds the records that make the founder {@code local} the recorded owner of its ranges in {@code tokenMap}. */
    public static void addGenesis(MetadataBatch batch, TokenMap tokenMap, NodeId local) {
        for (TokenRange range : tokenMap.getTargetRanges(local).getRanges()) {
            IntervalMap<RangeDescriptor> descriptors = new IntervalMap<>(RangeDescriptor.UNKNOWN);
            IntStream.range(0, Member.RACK_COUNT)
                    .forEach(rack -> tokenMap.forEachTarget(
                            range,
                            rack,
                            (part, target) -> descriptors.update(
                                    part, descriptor -> descriptor.withEntry(rack, Entry.createGenesis(target)))));
            for (Interval<RangeDescriptor> interval : descriptors.getIntervals(range)) {
                RangeRecordCodec.addRecord(
                        batch,
                        interval.range(),
                        new RangeRecord(Stage.RECORDED, interval.value(), List.of(), true, RangeProof.PROVED));
            }
        }
    }

    /**
     * Loads the ranges and begins to answer peers. Moves begin once the cluster view shows this process as the member.
     *
     * @param relocated whether an earlier process of this node had another address
     * @param salvagedRanges where the store may have records, whatever the metadata says
     * @param lostRanges where the store has lost its records, so that the node is stale there in any mode
     * @param onDurable runs once the consequences of {@code mode} are on disk, before any message is sent
     */
    public void start(
            Member local,
            StartMode mode,
            boolean relocated,
            RangeSet salvagedRanges,
            RangeSet lostRanges,
            BootClockCheck bootClock,
            RollbackEvidence rollbackEvidence,
            Runnable onDurable) {
        ProcessRef process = new ProcessRef(local.id(), local.processId());
        OwnershipContext context = new OwnershipContext(
                settings,
                environment,
                clusterView,
                new OwnershipEvents(environment, clusterView),
                new StoreMonitor(environment.loop(), metadataStore, barrier),
                bootClock,
                rollbackEvidence,
                localProcess,
                process,
                new ProcessChain(metadataStore, process, settings.diskTrust().hasPredecessorEnded(mode)),
                local.rack(),
                relocated,
                mode == StartMode.STALE,
                environment.clock().getTimeNanos());
        RangeTable table = new RangeTable(context);
        RangeCommitter committer = new RangeCommitter(context, table, metadataStore, barrier, publishedRanges);
        RangeClient client = new RangeClient(context, table, committer, rpc);
        DelayedConfirmation confirmation = new DelayedConfirmation(context, table, committer);
        StatusReporter reporter = new StatusReporter(context, table, committer, publishedRanges, confirmation);
        CopyLocator locator = new CopyLocator(context, rpc);
        components = new Components(process, mode, table, committer, reporter, confirmation, locator);

        restoreRanges(table, committer.getDurableRecords(), mode);
        table.updateRanges(lostRanges, range -> {
            range.setRecord(range.getRecord().adjustForStart(StartMode.STALE));
            range.needsRestartEntry = false;
        });
        table.updateRanges(
                salvagedRanges, range -> range.setRecord(range.getRecord().withHoldsData(true)));

        committer.setReconciler(new RangeReconciler(
                context, table, committer, client, locator, rangeTransfer, membershipControl)::reconcileRanges);
        committer.runAfterCommit(onDurable);
        new DisputedProof(context, table, committer, confirmation).startVerification(mode);
        if (settings.diskTrust() == DiskTrust.ALWAYS) {
            confirmation.confirmDisk();
        }
        rpc.register(OwnershipRpc.REQUEST_RANGES, new RangeServer(context, table, committer));
        clusterView.addListener(committer::requestCycle);
        new DescriptorExchange(context, table, committer, client, rpc).start(publishedRanges);
        new IntervalCompactor(context, table, committer).start(publishedRanges);
        reporter.registerGauges();
    }

    private void restoreRanges(RangeTable table, IntervalSnapshot<RangeRecord> records, StartMode mode) {
        for (Interval<RangeRecord> interval : records.getIntervals(TokenRange.ALL)) {
            if (interval.value().equals(RangeRecord.EMPTY)) {
                continue;
            }
            LocalRange range = table.splitRanges(interval.range()).getFirst();
            range.setRecord(settings.diskTrust().adjustRecord(interval.value(), mode));
            if (mode == StartMode.FOUNDER) {
                range.startVoting();
            } else {
                range.needsRestartEntry = range.getRole() == Role.OWNER;
            }
        }
    }

    /** See {@link StatusReporter#isCaughtUp}. */
    public boolean isCaughtUp() {
        return components != null && components.reporter().isCaughtUp();
    }

    /** See {@link StatusReporter#findUnconfirmedDisk}. */
    public Optional<Problem> findUnconfirmedDisk(String localName) {
        return components == null ? Optional.empty() : components.reporter().findUnconfirmedDisk(localName);
    }

    public OwnershipStatus getStatus() {
        return components == null
                ? new OwnershipStatus(false, RangeSet.EMPTY, 0, List.of())
                : components.reporter().createStatus();
    }

    /** Returns whether this process started on a stale directory and does not vote on all its ranges yet. */
    public boolean isRebuilding() {
        return components != null
                && components.mode() == StartMode.STALE
                && !getStatus().ready();
    }

    /** Returns the ranges that this node owns, and of which it is known to have every store that it acknowledged. */
    public RangeSet findProvedRanges() {
        return findRanges(
                range -> range.getRole() == Role.OWNER && !range.getRecord().isUnproved());
    }

    public boolean hasUnprovedRange() {
        return !findRanges(range -> range.getRecord().isUnproved()).isEmpty();
    }

    /** Returns the ranges whose takeover has merged both witnesses, and only waits until they accept its entry. */
    public RangeSet findOpeningRanges() {
        return findRanges(range ->
                range.isOpeningTerm() && !range.isFenced() && !range.getRecord().isUnproved());
    }

    /**
     * Accepts an operator's statement that the data directory is current, so that one witness suffices for each range.
     * A process that ends before the statement takes effect, by {@link DelayedConfirmation}, loses it.
     *
     * @return whether any range lacked proof
     */
    public boolean confirmDisk(Runnable onDurable) {
        Components running = Objects.requireNonNull(components, "start must be called first");
        boolean lackedProof = running.confirmation().confirmDisk();
        running.committer().runAfterCommit(onDurable);
        return lackedProof;
    }

    /** Returns the ranges of which this node may hold records, in any role. */
    public RangeSet findCopies() {
        return findRanges(range -> range.getRecord().holdsData());
    }

    /**
     * Accepts data loss for {@code ranges}: where this node is the target and its rack gets no voting owner otherwise, it
     * merges every retained copy and becomes the owner. The request ends once a member runs another process than that in
     * {@code processes}.
     *
     * @return the part of {@code ranges} that this node is the target of
     */
    public RangeSet recoverRanges(RangeSet ranges, Map<NodeId, ProcessRef> processes) {
        if (components == null || !processes.containsValue(components.process())) {
            return RangeSet.EMPTY;
        }
        RangeSet targetRanges = ranges.intersect(
                clusterView.getTokenMap().getTargetRanges(components.process().node()));
        if (!targetRanges.isEmpty()) {
            components.locator().reset();
        }
        components.table().updateRanges(targetRanges, range -> range.getWork().requestRecovery(processes));
        components.committer().requestCycle();
        return targetRanges;
    }

    private RangeSet findRanges(Predicate<LocalRange> predicate) {
        return components == null
                ? RangeSet.EMPTY
                : RangeSet.of(components.table().getRanges().stream()
                        .filter(predicate)
                        .map(LocalRange::getTokens)
                        .toList());
    }
}
