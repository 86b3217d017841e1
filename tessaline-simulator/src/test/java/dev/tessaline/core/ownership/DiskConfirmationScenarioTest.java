package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ownership.settings.DiskTrust;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reboots while another replica is down, and the ways in which an operator ends the wait. */
class DiskConfirmationScenarioTest {
    private static final int CONFIRM_DISK_MESSAGE_TYPE = 10;

    /** Added to {@code LONG_WAIT}, this gives the uptime of 32 s from which a confirmation takes effect at once. */
    private static final Duration REMAINING_DELAY = Duration.ofSeconds(17);

    @Test
    void rebootedNodeServesWithOneWitnessOnlyAfterConfirmation() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        Map<String, Integer> valueIds = rebootBesideDeadReplica(scenario);
        scenario.cluster.runFor(REMAINING_DELAY);
        scenario.assertKeyIsRefused(scenario.ownerC);

        assertThat(confirmDisk(scenario, "c1")).isEqualTo(ConfirmationOutcome.NOT_NEEDED);
        assertThat(confirmDisk(scenario, "b1")).isEqualTo(ConfirmationOutcome.CONFIRMED);
        scenario.cluster.runFor(LONG_WAIT);
        scenario.assertReadable(scenario.ownerC, valueIds);

        scenario.ownerB.restart();
        scenario.cluster.runFor(LONG_WAIT);
        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    @Test
    void earlyConfirmationTakesEffectOnceEveryEarlierProofHasLapsed() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        Map<String, Integer> valueIds = rebootBesideDeadReplica(scenario);
        confirmDisk(scenario, "b1");

        assertServesOnlyAfterTheDelay(scenario, valueIds);
    }

    @Test
    void problemsGiveTheCommandAlthoughAnotherMoveIsBlocked() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        scenario.cluster.join("c2");
        scenario.cluster.awaitSettled();
        // The ranges of c2 lose both witnesses, so a confirmation does not help them.
        scenario.cluster.getNode("c2").crash();
        rebootBesideDeadReplica(scenario);
        assertThat(ProblemFinder.findProblems(scenario.cluster.getStatus("c1")))
                .asString()
                .contains("tessaline confirm-disk b1 --host b1:7379");

        confirmDisk(scenario, "b1");
        scenario.cluster.runFor(LONG_WAIT);
        assertThat(ProblemFinder.findProblems(scenario.cluster.getStatus("c1")))
                .asString()
                .doesNotContain("confirm-disk");
    }

    @Test
    void problemsDoNotAdviseTheRestartOfARemovedWitness() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        SimulatedNode spare = scenario.cluster.join("a2");
        scenario.cluster.awaitSettled();
        Map<String, Integer> valueIds = rebootBesideDeadReplica(scenario);
        scenario.cluster.remove("c1", "a1");
        scenario.cluster.runFor(LONG_WAIT);

        assertThat(ProblemFinder.findProblems(scenario.cluster.getStatus("c1")))
                .filteredOn(problem -> problem.kind() == ProblemKind.DISK_UNCONFIRMED)
                .singleElement()
                .asString()
                .contains("a1 has departed", "tessaline confirm-disk b1", "recover --accept-data-loss")
                .doesNotContain("until a1 answers", "restart that node");
        assertThat(scenario.cluster.getStatus("c1").nodes()).asString().doesNotContain("restart the peer");

        confirmDisk(scenario, "b1");
        scenario.cluster.awaitSettled();
        scenario.assertReadable(spare, valueIds);
    }

    @Test
    void recoverEndsTheWaitOfAnUnprovedNodeForARemovedWitness() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        scenario.cluster.join("a2");
        scenario.cluster.awaitSettled();
        Map<String, Integer> valueIds = rebootBesideDeadReplica(scenario);
        scenario.cluster.remove("c1", "a1");
        scenario.cluster.runFor(LONG_WAIT);

        scenario.cluster.<RangeSet>runCommand(
                "recover", callback -> scenario.ownerC.getAdmin().recoverUnavailableRanges(callback::onSuccess));
        scenario.cluster.awaitSettled();

        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    @Test
    void recoveryLeavesUnavailableRangesAloneThatWereNotAccepted() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        scenario.cluster.acceptDataLoss();
        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        scenario.cluster.runFor(LONG_WAIT);
        RangeSet acceptedRanges = RangeSet.of(new TokenRange(0, Long.MAX_VALUE));

        scenario.cluster.<RangeSet>runCommand(
                "recover",
                callback -> scenario.ownerC
                        .getAdmin()
                        .startRecovery(new RecoveryRequest(acceptedRanges, List.of()), callback::onSuccess));
        scenario.cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(scenario.cluster.getStatus("c1").unavailableRanges())
                .isEqualTo(RangeSet.of(new TokenRange(Long.MIN_VALUE, -1)));
    }

    @Test
    void delayedConfirmationDoesNotApplyToALaterProcess() throws AdminException {
        OwnershipScenario scenario = new OwnershipScenario(3);
        rebootBesideDeadReplica(scenario);
        NetworkRule delayed = scenario.network.hold(packet -> packet.type() == CONFIRM_DISK_MESSAGE_TYPE);
        scenario.ownerC.getAdmin().confirmDisk("b1", Callback.of(_ -> {}, _ -> {}));
        scenario.ownerB.restartWithDisk(SimulatedDisk::discardProof);
        scenario.cluster.runFor(LONG_WAIT);
        delayed.release();
        scenario.cluster.runFor(DelayedConfirmation.DELAY);

        scenario.assertKeyIsRefused(scenario.ownerC);
    }

    @Test
    void confirmationIsRefusedForUnknownStoppedAndStaleNodes() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        scenario.ownerA.crash();
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        scenario.cluster.runFor(LONG_WAIT);

        assertThatThrownBy(() -> confirmDisk(scenario, "a9")).hasMessageContaining("no member is named 'a9'");
        assertThatThrownBy(() -> confirmDisk(scenario, "a1")).hasMessageContaining("start the node first");
        assertThatThrownBy(() -> confirmDisk(scenario, "b1")).hasMessageContaining("cannot be confirmed");
    }

    @Test
    void trustedDiskServesAfterARebootButNotWhenKnownToBeOutdated() {
        OwnershipScenario scenario = createScenario(DiskTrust.ALWAYS);
        Map<String, Integer> valueIds = rebootBesideDeadReplica(scenario);
        assertServesOnlyAfterTheDelay(scenario, valueIds);

        DiskImage snapshot = scenario.ownerB.getDisk().getImage().copy();
        scenario.writeKey(scenario.ownerB);
        NetworkRule partition = scenario.cluster.partition("b1");
        scenario.ownerB.restartWithDisk(disk -> disk.restoreCopy(snapshot));
        scenario.cluster.runFor(LONG_WAIT);
        partition.remove();
        scenario.cluster.runFor(DelayedConfirmation.DELAY);
        scenario.assertKeyIsRefused(scenario.ownerC);
    }

    @Test
    void untrustedDiskNeedsConfirmationEvenWithProof() {
        OwnershipScenario scenario = createScenario(DiskTrust.NEVER);
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);
        scenario.ownerA.crash();
        scenario.ownerB.restart();
        scenario.cluster.runFor(LONG_WAIT.plus(REMAINING_DELAY));
        scenario.assertKeyIsRefused(scenario.ownerC);

        confirmDisk(scenario, "b1");
        scenario.cluster.runFor(LONG_WAIT);
        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    @ParameterizedTest
    @EnumSource(names = {"WITH_PROOF", "ALWAYS"})
    void snapshotServesNoOldValueOnTheMachineThatItsDiskLeft(DiskTrust trust) {
        OwnershipScenario scenario = createScenario(trust);
        scenario.writeKey(scenario.ownerA);
        NetworkRule partition = scenario.cluster.partition("b1");
        scenario.ownerA.crash();
        Runnable restoreOnFormerMachine = scenario.ownerA.getDisk().moveToOtherMachine();
        scenario.ownerA.start();
        scenario.cluster.runFor(Duration.ofSeconds(3));
        if (trust == DiskTrust.WITH_PROOF) {
            confirmDisk(scenario, "a1");
        }
        scenario.awaitVoting(scenario.ownerA);
        int valueId = scenario.writeKey(scenario.ownerA);

        scenario.ownerC.crash();
        scenario.ownerA.restartWithDisk(_ -> restoreOnFormerMachine.run());
        partition.remove();
        scenario.cluster.runFor(LONG_WAIT);
        scenario.assertKeyIsRefused(scenario.ownerB);

        scenario.ownerC.start();
        scenario.cluster.awaitSettled();
        scenario.assertReadable(scenario.ownerB, Map.of(OwnershipScenario.KEY, valueId));
    }

    @Test
    void leavingNodeIsNotReadyUntilItsConfirmationTakesEffect() {
        OwnershipScenario scenario = new OwnershipScenario(6);
        scenario.ownerA.crash();
        scenario.ownerB.restartWithDisk(SimulatedDisk::discardProof);
        scenario.cluster.runFor(Duration.ofSeconds(5));
        scenario.cluster.leave(scenario.ownerB.getName());
        confirmDisk(scenario, scenario.ownerB.getName());

        scenario.cluster.runUntil("the owner is ready", scenario.ownerB::isReady);

        assertThat(OwnershipScenario.isVoting(scenario.ownerB)).isTrue();
    }

    /** Starts at an uptime of {@code LONG_WAIT}. */
    private static void assertServesOnlyAfterTheDelay(OwnershipScenario scenario, Map<String, Integer> valueIds) {
        scenario.cluster.runFor(REMAINING_DELAY);
        assertThat(OwnershipScenario.isVoting(scenario.ownerB)).isFalse();
        scenario.cluster.runFor(Duration.ofSeconds(5));
        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    private static OwnershipScenario createScenario(DiskTrust trust) {
        return new OwnershipScenario(
                3, OwnershipScenario.createSettings(OwnershipSettings.DEFAULT.withDiskTrust(trust)));
    }

    /** Writes keys, kills a1 and reboots b1. Returns the id of each key's value. */
    private static Map<String, Integer> rebootBesideDeadReplica(OwnershipScenario scenario) {
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);
        scenario.ownerA.crash();
        scenario.ownerB.restartWithDisk(SimulatedDisk::discardProof);
        scenario.cluster.runFor(LONG_WAIT);
        return valueIds;
    }

    private static ConfirmationOutcome confirmDisk(OwnershipScenario scenario, String name) {
        return scenario.cluster.runCommand(
                "confirm-disk", callback -> scenario.ownerC.getAdmin().confirmDisk(name, callback));
    }
}
