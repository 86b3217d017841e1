package dev.tessaline.server.system;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * G1 and ZGC give each large array whole pages of its own, which can nearly double its size. G1 also cannot use the rest of a page
 * that is shorter than the next array. A budget of the heap must count that.
 */
public final class HeapPages {
    private static final long ZGC_PAGE_BYTES = 2L << 20;
    private static final long ZGC_MAX_MEDIUM_PAGE_BYTES = 32L << 20;
    private static final int ARRAY_HEADER_BYTES = 16;

    /** Smaller objects waste too little of a page to count it. */
    private static final int MIN_OBJECTS_PER_SHARED_PAGE = 8;

    private static final long REGION_BYTES = readRegionBytes();
    private static final long PAGE_BYTES = REGION_BYTES > 0 ? REGION_BYTES : ZGC_PAGE_BYTES;
    private static final long MAX_UNPADDED_BYTES = computeMaxUnpaddedBytes();

    private HeapPages() {}

    /** Returns the heap that an array of {@code lengthBytes} makes unusable beyond its length. */
    public static int getPaddingBytes(int lengthBytes) {
        long objectBytes = (long) lengthBytes + ARRAY_HEADER_BYTES;
        if (objectBytes <= MAX_UNPADDED_BYTES) {
            return 0;
        }
        long occupiedBytes = objectBytes <= REGION_BYTES / 2
                ? REGION_BYTES / (REGION_BYTES / objectBytes)
                : Math.ceilDiv(objectBytes, PAGE_BYTES) * PAGE_BYTES;
        return (int) (occupiedBytes - lengthBytes);
    }

    /** Returns {@code lengthBytes} plus its {@link #getPaddingBytes}. */
    public static int getPaddedBytes(int lengthBytes) {
        return lengthBytes + getPaddingBytes(lengthBytes);
    }

    /** Returns how much more heap an array of {@code newLengthBytes} takes than one of {@code oldLengthBytes}, or 0 if it is shorter. */
    public static int getGrowthBytes(int oldLengthBytes, int newLengthBytes) {
        return Math.max(0, getPaddedBytes(newLengthBytes) - getPaddedBytes(oldLengthBytes));
    }

    /** Returns G1's region size, or 0 for another collector. */
    private static long readRegionBytes() {
        return readOption("UseG1GC").equals("true") ? Long.parseLong(readOption("G1HeapRegionSize")) : 0;
    }

    /** ZGC's objects share a medium page if they take at most an eighth of it. That page is the largest power of two in 1/32 of the heap. */
    private static long computeMaxUnpaddedBytes() {
        if (REGION_BYTES > 0) {
            return REGION_BYTES / MIN_OBJECTS_PER_SHARED_PAGE;
        }
        long mediumPageBytes =
                Math.clamp(Runtime.getRuntime().maxMemory() / 32, ZGC_PAGE_BYTES, ZGC_MAX_MEDIUM_PAGE_BYTES);
        return readOption("UseZGC").equals("true")
                ? Long.highestOneBit(mediumPageBytes) / MIN_OBJECTS_PER_SHARED_PAGE
                : Long.MAX_VALUE;
    }

    private static String readOption(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }
}
