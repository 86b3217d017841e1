package dev.tessaline.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A late purge can store a tombstone pending erasure after a later tombstone of its key was erased. */
class KeyRevisionTest {
    private static final Version BALLOT = new Version(1000, WriteKind.PLAIN.createWriteId(1));
    private static final RecordExtension EXTENSION = new RecordExtension(
            BALLOT,
            null,
            new ChangeHistory(Version.NONE, Version.NONE, List.of(new ChangeHistory.Change(BALLOT, null, 0))),
            ValueType.STRING);

    @Test
    void tombstonePendingErasureLacksTheRevisionOfItsOrdinaryForm() {
        Revision revision = createState(BALLOT, 0).getRevision();

        assertThat(createState(BALLOT, 0).hasRevision(revision)).isTrue();
        assertThat(createState(BALLOT.withPendingErasure(), 3000).hasRevision(revision))
                .isFalse();
    }

    @Test
    void revisionOfATombstonePendingErasureLastsUntilTheNextPurge() {
        Version version = BALLOT.withPendingErasure();
        Revision revision = createState(version, 2000).getRevision();

        assertThat(createState(version, 2000).hasRevision(revision)).isTrue();
        assertThat(createState(version, 3000).hasRevision(revision)).isFalse();
    }

    @Test
    void tombstonePendingErasureDoesNotProveThatAnAttemptWasNotApplied() {
        var request = new UnsentRequest();
        request.prepareUpdate(new Increment(1));
        var attempts = new StoredAttempts();
        attempts.addAccept(new Version(2000, BALLOT.writeId()), Evaluation.ofBlindStore());
        assertThat(attempts.judgeRequests(request, createState(BALLOT, 0)))
                .isInstanceOf(StoredAttempts.NotApplied.class);

        // The attempt may since have been adopted, deleted and erased.
        assertThat(attempts.judgeRequests(request, createState(BALLOT.withPendingErasure(), 3000)))
                .isInstanceOf(StoredAttempts.Unknown.class);
    }

    private static KeyState createState(Version version, long round) {
        return KeyState.of(new VersionedValue(version, null, VersionedValue.NO_EXPIRY, EXTENSION), round, round, round);
    }
}
