package dev.tessaline.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaAuditTest {
    private final ReplicaAudit audit = new ReplicaAudit(10);

    @BeforeEach
    void addTwoCopies() {
        addCopy(0, 100, "value");
        addCopy(1, 100, "value");
    }

    @Test
    void acceptsOneEqualCopyPerRack() {
        addCopy(2, 100, "value");
        assertThat(audit.verifyReplicas()).isOne();
    }

    @Test
    void rejectsMissingCopy() {
        assertThatThrownBy(audit::verifyReplicas).hasMessageContaining("r3: 0 copies");
    }

    @Test
    void rejectsLeftoverCopy() {
        addCopy(2, 100, "value");
        addCopy(2, 100, "value");
        assertThatThrownBy(audit::verifyReplicas).hasMessageContaining("r3: 2 copies");
    }

    @Test
    void rejectsOutdatedCopy() {
        addCopy(2, 99, "value");
        assertThatThrownBy(audit::verifyReplicas).hasMessageContaining("key 7");
    }

    @Test
    void rejectsDeleteThatReachedOneReplica() {
        addCopy(2, 101, "tombstone");
        assertThatThrownBy(audit::verifyReplicas).hasMessageContaining("1 of 1 keys");
    }

    private void addCopy(int rackIndex, long timestampMicros, String kind) {
        audit.addRecord(rackIndex, "vehicle:0000000007\t%d\t5\t%s\t0".formatted(timestampMicros, kind));
    }
}
