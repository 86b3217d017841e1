package dev.tessaline.core.liveness;

import dev.tessaline.core.gossip.Accusation;
import dev.tessaline.core.gossip.CountedMessage;
import dev.tessaline.core.gossip.GossipTable;
import dev.tessaline.core.gossip.LivenessReport;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Sends this node's heartbeats, watches its subjects and composes its {@link LivenessReport}. Confined to the control
 * loop.
 *
 * <p>Heartbeats are pushed and not acknowledged. An observer probes a subject whose heartbeat is overdue, which covers
 * packet loss and the time in which the two disagree on who observes whom.
 */
final class FailureDetector {
    private static final int TICKS_PER_HEARTBEAT = 2;
    /** The nodes of a large cluster start slowly on their crowded hosts, so a new process waits longer for their first heartbeats. */
    private static final int MEMBERS_PER_STARTUP_INTERVAL = 50;

    /** During that time, a subject that has been heard may be silent for this many intervals beyond the pause allowance. */
    private static final int STARTUP_SILENCE_INTERVALS = 4;

    private final LivenessSettings settings;
    private final Transport transport;
    private final GossipTable table;
    private final Clock clock;
    private final long startNanos;
    private final long startupNanos;
    private final long startupSilenceNanos;
    private final RunningClock runningClock;
    private final ContactTracker contact;
    private final FlapDamper refutationDamper;
    private final ProbeTracker probes;
    private final MemberSurvey survey = new MemberSurvey();
    private final Metrics.Counter sentBytes;
    private final Map<NodeId, SubjectMonitor> monitors = new TreeMap<>();
    private List<Member> observers = List.of();
    private Set<NodeId> subjectIds = Set.of();
    private long tickCount;
    private int incarnation;
    private boolean refutationDue;

    FailureDetector(LivenessSettings settings, Environment environment, Transport transport, GossipTable table) {
        this.settings = settings;
        this.transport = transport;
        this.table = table;
        this.clock = environment.clock();
        this.startNanos = clock.getTimeNanos();
        this.runningClock =
                new RunningClock(clock, getTickInterval().multipliedBy(5).dividedBy(4));
        this.startupNanos =
                settings.heartbeatInterval().toNanos() * table.getEntryCount() / MEMBERS_PER_STARTUP_INTERVAL;
        this.startupSilenceNanos = settings.pauseAllowance()
                .plus(settings.heartbeatInterval().multipliedBy(STARTUP_SILENCE_INTERVALS))
                .toNanos();
        this.contact = new ContactTracker(settings, startupNanos);
        this.refutationDamper = new FlapDamper(settings);
        this.probes = new ProbeTracker(settings);
        this.sentBytes = environment.metrics().registerCounter("heartbeat_sent_bytes", "Heartbeat payload sent");
    }

    Duration getTickInterval() {
        return settings.heartbeatInterval().dividedBy(TICKS_PER_HEARTBEAT);
    }

    void setNeighbours(List<Member> newObservers, List<Member> subjects) {
        long expectedFromNanos = Math.max(runningClock.getTimeNanos(), startupNanos);
        observers = newObservers;
        subjectIds = subjects.stream().map(Member::id).collect(Collectors.toSet());
        for (Member subject : subjects) {
            monitors.computeIfAbsent(
                    subject.id(), id -> new SubjectMonitor(settings, table.getEntry(id), expectedFromNanos));
        }
    }

    void recordContact() {
        contact.recordContact(runningClock.getTimeNanos());
    }

    void handleHeartbeat(Sender sender, Heartbeat heartbeat) {
        long nowNanos = runningClock.getTimeNanos();
        contact.recordContact(nowNanos);
        survey.recordHeartbeat(sender.getNodeId());
        SubjectMonitor monitor = monitors.get(sender.getNodeId());
        if (monitor != null) {
            monitor.recordHeartbeat(sender.getStamp().processId(), heartbeat.uptimeMillis(), nowNanos);
            if (sender.getStamp().generation() > monitor.getSubject().member().generation()) {
                monitor.recordLaterProcess(nowNanos);
            }
        }
        if (heartbeat.replyRequested()) {
            probes.recordProbe(sender.getNodeId(), heartbeat.uptimeMillis(), nowNanos);
            sender.reply(createHeartbeat(false));
        }
    }

    /**
     * Sends the heartbeats and probes that are due, and returns the report to publish.
     *
     * @param outvoted whether the accusations against this node suffice for a DOWN verdict
     */
    LivenessReport runTick(boolean outvoted) {
        long nowNanos = runningClock.getTimeNanos();
        boolean heartbeatDue = tickCount++ % TICKS_PER_HEARTBEAT == 0;
        if (heartbeatDue) {
            // A node may have no subject, and then hears too little to tell silence from isolation unless it asks.
            Message heartbeat = createHeartbeat(contact.isContactOverdue(nowNanos));
            observers.forEach(observer -> transport.send(Lane.DATAGRAM, observer.address(), heartbeat));
        }
        monitors.replaceAll((id, monitor) -> monitor.updateSubject(table.getEntry(id), nowNanos));
        monitors.values().removeIf(this::isObsolete);
        List<Accusation> accusations = new ArrayList<>();
        for (SubjectMonitor monitor : monitors.values()) {
            boolean startupOver = nowNanos >= startupNanos || monitor.getSilenceNanos(nowNanos) >= startupSilenceNanos;
            monitor.evaluateSilence(nowNanos, startupOver && contact.hasSteadyContact(nowNanos));
            if (monitor.isHeartbeatOverdue(nowNanos) && (heartbeatDue || !monitor.isSilent())) {
                transport.send(Lane.DATAGRAM, monitor.getSubject().member().address(), createHeartbeat(true));
            }
            if (monitor.isAccusing() && accusations.size() < LivenessReport.MAX_PUBLISHED_ACCUSATION_COUNT) {
                accusations.add(monitor.getSubject().createAccusation());
            }
        }
        refuteIfAllowed(outvoted, nowNanos);
        return new LivenessReport(incarnation, false, accusations);
    }

    /** An accusation outlives the assignment that caused it, or a dead node would be UP until its new observers agree. */
    private boolean isObsolete(SubjectMonitor monitor) {
        Member subject = monitor.getSubject().member();
        return subject.state().isDeparted() || !(monitor.isAccusing() || subjectIds.contains(subject.id()));
    }

    private void refuteIfAllowed(boolean outvoted, long nowNanos) {
        if (outvoted && !refutationDue) {
            refutationDamper.recordFailure(nowNanos);
        }
        refutationDue = outvoted;
        // An observer that hears nothing keeps the old incarnation, so its accusation is void when it spreads after the
        // fault.
        boolean unheard = probes.pollUnheard(nowNanos);
        if ((refutationDue || unheard) && refutationDamper.isRecoveryAllowed(nowNanos)) {
            refutationDue = false;
            incarnation++;
        }
    }

    /** Runs one tick of the {@link MemberSurvey}, and returns the members that it regards as DOWN. */
    Set<NodeId> surveyMembers(boolean needed, List<Member> members, NodeId localId) {
        survey.runTick(
                needed,
                members,
                localId,
                member -> transport.send(Lane.DATAGRAM, member.address(), createHeartbeat(true)));
        return survey.getUnreachableIds();
    }

    boolean isIsolated() {
        return contact.isIsolated(runningClock.getTimeNanos());
    }

    /** Returns whether this node does not hear {@code id}, and has not learned of a restart or refutation since. */
    boolean isSilent(NodeId id) {
        SubjectMonitor monitor = monitors.get(id);
        return monitor != null
                && monitor.isSilent()
                && monitor.getSubject()
                        .createAccusation()
                        .equals(table.getEntry(id).createAccusation());
    }

    List<NodeId> listSilentSubjects() {
        return monitors.keySet().stream().filter(this::isSilent).toList();
    }

    private Message createHeartbeat(boolean replyRequested) {
        long uptimeMillis = Duration.ofNanos(clock.getTimeNanos() - startNanos).toMillis();
        return new CountedMessage(new Heartbeat(uptimeMillis, replyRequested), sentBytes);
    }
}
