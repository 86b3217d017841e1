package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.hot.PurgeSchedule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Implements {@link RecordStore#scanPurgeCandidates} over the slots that the {@link PurgeSchedule} does not rule out. Thread-safe. */
public final class PurgeScanner {
    private static final int MAX_RUN_SLOT_COUNT = 256;
    private static final int REFRESH_PAGE_SIZE = 4096;

    private final RecordDatabase records;
    private final PurgeSchedule schedule;

    public PurgeScanner(RecordDatabase records) {
        this.records = records;
        schedule = records.hot().getPurgeSchedule();
    }

    public Page<RecordHeader> scanCandidates(TokenRange range, @Nullable Key afterKey, long dueByMillis, int maxWeight)
            throws IOException {
        long firstToken = afterKey == null ? range.first() : Math.max(range.first(), afterKey.getToken());
        BitSet dueSlots =
                schedule.findDueSlots(KeyTokens.getSlot(firstToken), KeyTokens.getSlot(range.last()), dueByMillis);
        List<RecordHeader> items = new ArrayList<>();
        int weight = 0;
        for (int firstSlot = dueSlots.nextSetBit(0); firstSlot >= 0; ) {
            int lastSlot = Math.min(dueSlots.nextClearBit(firstSlot), firstSlot + MAX_RUN_SLOT_COUNT) - 1;
            TokenRange slots = getRange(firstSlot, lastSlot);
            var run = new TokenRange(Math.max(range.first(), slots.first()), Math.min(range.last(), slots.last()));
            Page<RecordHeader> page = scanConfirmedCandidates(run, afterKey, dueByMillis, maxWeight - weight);
            items.addAll(page.items());
            weight += page.items().stream()
                    .mapToInt(header -> header.key().getScanWeight())
                    .sum();
            if (page.items().isEmpty()) {
                refreshSchedule(firstSlot, lastSlot);
            }
            firstSlot = dueSlots.nextSetBit(lastSlot + 1);
            if (!page.complete() || (weight >= Math.max(1, maxWeight) && firstSlot >= 0)) {
                return new Page<>(items, false);
            }
        }
        return new Page<>(items, true);
    }

    /**
     * A purge round stores a tombstone for each candidate on all replicas, so an outdated one could delete a later write. Each is
     * therefore confirmed by a point read. An incomplete page is never empty.
     */
    private Page<RecordHeader> scanConfirmedCandidates(
            TokenRange range, @Nullable Key afterKey, long dueByMillis, int maxWeight) throws IOException {
        List<RecordHeader> confirmed = new ArrayList<>();
        while (true) {
            Page<RecordHeader> page =
                    records.scan(ScanKind.selectPurgeCandidates(dueByMillis), range, afterKey, maxWeight);
            for (RecordHeader candidate : page.items()) {
                afterKey = candidate.key();
                RecordBuffer present = RecordBuffer.of(afterKey, null);
                records.read(present, 0);
                RecordHeader header = present.toHeader(afterKey);
                if (header != null && header.getPurgeDueMillis() <= dueByMillis) {
                    confirmed.add(header);
                }
            }
            if (page.complete() || !confirmed.isEmpty()) {
                return new Page<>(confirmed, page.complete());
            }
        }
    }

    private synchronized void refreshSchedule(int firstSlot, int lastSlot) throws IOException {
        long[] dueMillis = new long[lastSlot - firstSlot + 1];
        Arrays.fill(dueMillis, Long.MAX_VALUE);
        schedule.beginScan(firstSlot, lastSlot);
        for (var page = new Page<RecordHeader>(List.of(), false); !page.complete(); ) {
            Key afterKey =
                    page.items().isEmpty() ? null : page.items().getLast().key();
            page = records.scan(ScanKind.PURGE_CANDIDATES, getRange(firstSlot, lastSlot), afterKey, REFRESH_PAGE_SIZE);
            for (RecordHeader header : page.items()) {
                int index = KeyTokens.getSlot(header.key().getToken()) - firstSlot;
                dueMillis[index] = Math.min(dueMillis[index], header.getPurgeDueMillis());
            }
        }
        schedule.finishScan(firstSlot, dueMillis);
    }

    private static TokenRange getRange(int firstSlot, int lastSlot) {
        return new TokenRange(
                KeyTokens.getSlotRange(firstSlot).first(),
                KeyTokens.getSlotRange(lastSlot).last());
    }
}
