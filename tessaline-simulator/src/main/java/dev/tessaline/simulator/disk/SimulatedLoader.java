package dev.tessaline.simulator.disk;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RecordLoader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A loader that works as the server's does. A record whose key has one already is an ordinary write. The others become
 * visible at the commit, without an entry in the change log, and a commit that fails may have stored them.
 */
final class SimulatedLoader implements RecordLoader {
    private final SimulatedDisk disk;
    private final DiskSession session;
    private final MutationQueue mutations;
    private final TokenRange range;

    private final List<KeyedValue> stagedRecords = new ArrayList<>();
    private @Nullable Key lastKey;

    SimulatedLoader(SimulatedDisk disk, DiskSession session, MutationQueue mutations, TokenRange range) {
        this.disk = disk;
        this.session = session;
        this.mutations = mutations;
        this.range = range;
    }

    @Override
    public void append(List<KeyedValue> records, Completion completion) {
        List<KeyedValue> loggedRecords = new ArrayList<>();
        for (KeyedValue record : records) {
            Key key = record.key();
            if (!range.contains(key.getToken()) || (lastKey != null && key.compareTo(lastKey) <= 0)) {
                throw new IllegalArgumentException(
                        "key must be in range %s and follow %s, got %s".formatted(range, lastKey, key));
            }
            lastKey = key;
            (disk.getImage().getValue(key) == null ? stagedRecords : loggedRecords).add(record);
        }
        session.writeAll(loggedRecords, completion);
    }

    @Override
    public void commit(Completion completion) {
        mutations.submitRecords(() -> stagedRecords.forEach(disk::loadRecord), completion);
    }

    @Override
    public void commitExport(RangeExport export, Callback<Boolean> callback) {
        if (!export.range().equals(range)) {
            throw new IllegalArgumentException("export must be of range %s, got %s".formatted(range, export.range()));
        }
        List<KeyedValue> records = SimulatedFiles.readStagedRecords(disk, export.files());
        boolean accepted = !disk.getStagingArea().drawRefusal();
        mutations.submitRecords(
                () -> {
                    if (accepted) {
                        records.forEach(disk::loadRecord);
                    }
                },
                failure -> {
                    if (failure == null) {
                        callback.onSuccess(accepted);
                    } else {
                        callback.onFailure(failure);
                    }
                });
    }

    @Override
    public void close() {
        session.removeLoadingRange(range);
    }
}
