package dev.tessaline.server.backup.task;

/** Bounds the memory of tasks. Each holds one data file and one chunk of records. */
public record TaskSettings(String nodeName, int slotCount, int targetFileBytes) {
    private static final long HEAP_BYTES_PER_SLOT = 64 << 20;

    public static TaskSettings fitToHeap(String nodeName, long heapBytes) {
        return new TaskSettings(
                nodeName,
                Math.clamp(heapBytes / HEAP_BYTES_PER_SLOT, 1, 4),
                Math.clamp(heapBytes / 64, 1 << 20, 8 << 20));
    }
}
