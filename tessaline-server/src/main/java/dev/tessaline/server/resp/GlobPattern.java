package dev.tessaline.server.resp;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A glob over bytes with the syntax of Redis: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a-z]} and backslash
 * escapes. It runs as a bit-parallel automaton (Baeza-Yates and Gonnet's shift-and) that never backtracks, so a match takes
 * one step per input byte for every 64 pattern elements. State {@code n} means that the first {@code n} elements other than
 * {@code *} have matched. Not thread-safe.
 */
public final class GlobPattern {
    private final byte[] pattern;
    /** It takes up to 18 KiB, which a command that waits has not reserved. So it is built by the first match. */
    private @Nullable Automaton automaton;

    /** Whether a value matches an element, and the index after that element. */
    private record ElementMatch(boolean matched, int endIndex) {}

    public GlobPattern(byte[] pattern) {
        this.pattern = pattern;
    }

    /** Returns an equal pattern whose automaton this one does not retain. */
    public GlobPattern createCopy() {
        return new GlobPattern(pattern);
    }

    public boolean matches(byte[] input) {
        if (automaton == null) {
            automaton = new Automaton();
        }
        return automaton.matches(input);
    }

    /** Returns the hash slot that the pattern's literal prefix implies for every matching key, or else the whole ring. */
    public TokenRange getTokenRange() {
        ByteArrayOutputStream literals = new ByteArrayOutputStream();
        int index = 0;
        while (index < pattern.length && pattern[index] != '*' && pattern[index] != '?' && pattern[index] != '[') {
            index = matchElement(index, (byte) 0).endIndex;
            literals.write(pattern[index - 1]);
        }
        byte[] prefix = literals.toByteArray();
        return index == pattern.length || KeyTokens.hasHashTag(prefix)
                ? KeyTokens.getSlotRange(KeyTokens.computeSlot(prefix))
                : TokenRange.ALL;
    }

    private ElementMatch matchElement(int index, byte value) {
        if (pattern[index] == '?') {
            return new ElementMatch(true, index + 1);
        }
        if (pattern[index] == '[') {
            return matchClass(index + 1, value);
        }
        int literalIndex = pattern[index] == '\\' && index + 1 < pattern.length ? index + 1 : index;
        return new ElementMatch(pattern[literalIndex] == value, literalIndex + 1);
    }

    /** An unterminated class extends to the end of the pattern. */
    private ElementMatch matchClass(int startIndex, byte value) {
        boolean negated = startIndex < pattern.length && pattern[startIndex] == '^';
        boolean matched = false;
        int index = negated ? startIndex + 1 : startIndex;
        while (index < pattern.length && pattern[index] != ']') {
            if (pattern[index] == '\\' && index + 1 < pattern.length) {
                matched |= pattern[index + 1] == value;
                index += 2;
            } else if (index + 2 < pattern.length && pattern[index + 1] == '-') {
                matched |= isBetween(value & 0xff, pattern[index] & 0xff, pattern[index + 2] & 0xff);
                index += 3;
            } else {
                matched |= pattern[index++] == value;
            }
        }
        return new ElementMatch(matched != negated, Math.min(index + 1, pattern.length));
    }

    private static boolean isBetween(int value, int firstBound, int secondBound) {
        return value >= Math.min(firstBound, secondBound) && value <= Math.max(firstBound, secondBound);
    }

    private final class Automaton {
        /** The index in the pattern of each element that matches one byte. */
        private final List<Integer> elementIndexes = new ArrayList<>();

        /** The states that a {@code *} follows, and that therefore survive any byte. */
        private final long[] starStates = new long[pattern.length / Long.SIZE + 1];

        /** For each byte value that has occurred, the states whose next element matches it. */
        private final long[] @Nullable [] advancingStatesByValue = new long[1 << Byte.SIZE][];

        Automaton() {
            int index = 0;
            while (index < pattern.length) {
                if (pattern[index] == '*') {
                    starStates[elementIndexes.size() / Long.SIZE] |= 1L << elementIndexes.size();
                    index++;
                } else {
                    elementIndexes.add(index);
                    index = matchElement(index, (byte) 0).endIndex;
                }
            }
        }

        boolean matches(byte[] input) {
            int finalState = elementIndexes.size();
            if (input.length < finalState) {
                return false;
            }
            long[] states = new long[starStates.length];
            states[0] = 1;
            for (byte value : input) {
                if (!advanceStates(states, getAdvancingStates(value))) {
                    return false;
                }
            }
            return (states[finalState / Long.SIZE] & (1L << finalState)) != 0;
        }

        /** Returns whether any state remains. */
        private boolean advanceStates(long[] states, long[] advancingStates) {
            long carry = 0;
            long union = 0;
            for (int word = 0; word < states.length; word++) {
                long advancing = states[word] & advancingStates[word];
                states[word] = (advancing << 1) | carry | (states[word] & starStates[word]);
                carry = advancing >>> (Long.SIZE - 1);
                union |= states[word];
            }
            return union != 0;
        }

        private long[] getAdvancingStates(byte value) {
            long[] states = advancingStatesByValue[value & 0xff];
            if (states == null) {
                states = new long[starStates.length];
                for (int state = 0; state < elementIndexes.size(); state++) {
                    if (matchElement(elementIndexes.get(state), value).matched) {
                        states[state / Long.SIZE] |= 1L << state;
                    }
                }
                advancingStatesByValue[value & 0xff] = states;
            }
            return states;
        }
    }
}
