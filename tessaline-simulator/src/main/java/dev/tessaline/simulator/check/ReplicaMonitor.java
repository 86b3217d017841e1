package dev.tessaline.simulator.check;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a ledger for each key that clients use, and runs the state checkers whenever their inputs change. */
public final class ReplicaMonitor implements NodeObserver {
    private final NodeRegistry nodes;
    private final Map<Key, KeyLedger> ledgers = new LinkedHashMap<>();

    public ReplicaMonitor(NodeRegistry nodes) {
        this.nodes = nodes;
    }

    /** Records that a client is about to send a request for {@code key}. */
    public Request beginRequest(Key key) {
        return new Request(ledgers.computeIfAbsent(key, this::createLedger));
    }

    @Override
    public void onDataLossAccepted() {
        ledgers.clear();
    }

    @Override
    public void onRangesChanged(SimulatedNode node) {
        for (KeyLedger ledger : ledgers.values()) {
            if (ledger.refreshVotes(nodes, node)) {
                StaleQuorumChecker.checkKey(ledger);
            }
        }
    }

    @Override
    public void onRecordStored(SimulatedNode node, KeyedValue record) {
        KeyLedger ledger = ledgers.get(record.key());
        if (ledger != null) {
            ledger.recordStore(node, record.value());
            StaleQuorumChecker.checkKey(ledger);
        }
    }

    @Override
    public void onRecordsErased(SimulatedNode node) {
        ledgers.values().forEach(StaleQuorumChecker::checkKey);
    }

    private KeyLedger createLedger(Key key) {
        KeyLedger ledger = new KeyLedger(key, nodes);
        for (SimulatedNode node : nodes.getAllNodes()) {
            VersionedValue value = node.getStoredValue(key);
            if (value != null) {
                ledger.recordStore(node, value);
            }
        }
        return ledger;
    }

    /** A client request in progress. */
    public final class Request {
        private final KeyLedger ledger;
        private final long initialVoteChangeCount;
        private final Version minimumVersion;

        private Request(KeyLedger ledger) {
            this.ledger = ledger;
            this.initialVoteChangeCount = ledger.getVoteChangeCount();
            this.minimumVersion = ledger.getCompletedVersion();
        }

        public void completeWrite(Version version) {
            DurableWriteChecker.checkWrite(nodes, ledger, version, areVotesUnchanged());
            completeRequest(version);
        }

        public void completeRead(@Nullable VersionedValue value) {
            if (value != null && value.version().compareTo(minimumVersion) < 0) {
                throw new CheckFailure(
                        Check.P2_FRESH_READ,
                        "a read of key %s returned %s after %s had completed"
                                .formatted(ledger.getKey(), value, minimumVersion));
            }
            completeRequest(value == null ? null : value.version());
        }

        /** {@code version} is null for a read that found no value. */
        private void completeRequest(@Nullable Version version) {
            if (areVotesUnchanged()) {
                HonestReplyChecker.checkQuorumExists(ledger);
            }
            if (version == null) {
                return;
            }
            if (areVotesUnchanged()) {
                DurableWriteChecker.checkStoredByTwoRacks(ledger, version);
            }
            ledger.recordCompletion(version);
            StaleQuorumChecker.checkKey(ledger);
        }

        private boolean areVotesUnchanged() {
            return ledger.getVoteChangeCount() == initialVoteChangeCount;
        }
    }
}
