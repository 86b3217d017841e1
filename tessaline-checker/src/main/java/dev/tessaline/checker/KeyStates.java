package dev.tessaline.checker;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The 8 bytes that are kept for every key: the id of its last write, and the value that it holds now in every linearization.
 * Written under the key's lock, and read by any thread.
 */
final class KeyStates {
    /** The value of a key in {@link InitialState#UNKNOWN}. */
    static final int UNKNOWN = -2;
    /** The value of a key that is no longer checked, because it has a violation or the history has ended. */
    static final int UNCHECKED = -3;
    /** The value of a key for which only its {@link ActiveKey} can tell what a read may return. */
    static final int AMBIGUOUS = -4;

    private final AtomicLongArray states;

    KeyStates(int keyCount, InitialState initialState) {
        states = new AtomicLongArray(keyCount);
        long state = packState(0, initialState == InitialState.ABSENT ? HistoryChecker.ABSENT : UNKNOWN);
        for (int key = 0; key < keyCount; key++) {
            states.setPlain(key, state);
        }
    }

    long getState(int key) {
        return states.get(key);
    }

    void setState(int key, int lastValueId, int valueId) {
        long state = packState(lastValueId, valueId);
        // An unchanged state stays in the caches of the other cores.
        if (states.getPlain(key) != state) {
            states.set(key, state);
        }
    }

    static int getLastValueId(long state) {
        return (int) (state >>> Integer.SIZE);
    }

    static int getValueId(long state) {
        return (int) state;
    }

    private static long packState(int lastValueId, int valueId) {
        return ((long) lastValueId << Integer.SIZE) | Integer.toUnsignedLong(valueId);
    }
}
