package dev.tessaline.server.system;

import java.lang.management.ManagementFactory;

/** ZGC gives each large array whole pages of its own, which can nearly double its size. A budget of the heap must count that. */
public final class HeapPages {
    private static final long PAGE_BYTES = 2L << 20;
    private static final long MAX_MEDIUM_PAGE_BYTES = 32L << 20;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final long MAX_SHARING_BYTES = computeMaxSharingBytes();

    private HeapPages() {}

    /** Returns the heap that an array of {@code lengthBytes} makes unusable beyond its length. */
    public static int getPaddingBytes(int lengthBytes) {
        long objectBytes = (long) lengthBytes + ARRAY_HEADER_BYTES;
        return objectBytes <= MAX_SHARING_BYTES
                ? 0
                : (int) (Math.ceilDiv(objectBytes, PAGE_BYTES) * PAGE_BYTES - lengthBytes);
    }

    /** Returns {@code lengthBytes} plus its {@link #getPaddingBytes}. */
    public static int getPaddedBytes(int lengthBytes) {
        return lengthBytes + getPaddingBytes(lengthBytes);
    }

    /** Returns how much more heap an array of {@code newLengthBytes} takes than one of {@code oldLengthBytes}, or 0 if it is shorter. */
    public static int getGrowthBytes(int oldLengthBytes, int newLengthBytes) {
        return Math.max(0, getPaddedBytes(newLengthBytes) - getPaddedBytes(oldLengthBytes));
    }

    /** Objects share a medium page if they take at most an eighth of it. That page is the largest power of two in 1/32 of the heap. */
    private static long computeMaxSharingBytes() {
        boolean usesZgc = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().startsWith("ZGC"));
        long mediumPageBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 32, PAGE_BYTES, MAX_MEDIUM_PAGE_BYTES);
        return usesZgc ? Long.highestOneBit(mediumPageBytes) / 8 : Long.MAX_VALUE;
    }
}
