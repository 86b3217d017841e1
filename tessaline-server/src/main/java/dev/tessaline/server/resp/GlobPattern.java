package dev.tessaline.server.resp;

/**
 * A glob over bytes with the syntax of Redis: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a-z]} and backslash
 * escapes. Only the last {@code *} is ever backtracked, so a match takes at most pattern length times input length
 * steps.
 */
final class GlobPattern {
    private static final int MISMATCH = -1;

    private final byte[] pattern;

    GlobPattern(byte[] pattern) {
        this.pattern = pattern;
    }

    boolean matches(byte[] input) {
        int patternIndex = 0;
        int inputIndex = 0;
        int retryPatternIndex = MISMATCH;
        int retryInputIndex = 0;
        while (inputIndex < input.length) {
            if (isStar(patternIndex)) {
                retryPatternIndex = ++patternIndex;
                retryInputIndex = inputIndex;
                continue;
            }
            patternIndex = matchElement(patternIndex, input[inputIndex++]);
            if (patternIndex == MISMATCH) {
                if (retryPatternIndex == MISMATCH) {
                    return false;
                }
                patternIndex = retryPatternIndex;
                inputIndex = ++retryInputIndex;
            }
        }
        while (isStar(patternIndex)) {
            patternIndex++;
        }
        return patternIndex == pattern.length;
    }

    private boolean isStar(int index) {
        return index < pattern.length && pattern[index] == '*';
    }

    /** Returns the index after the element at {@code index} if that element matches {@code value}. */
    private int matchElement(int index, byte value) {
        if (index == pattern.length) {
            return MISMATCH;
        }
        if (pattern[index] == '?') {
            return index + 1;
        }
        if (pattern[index] == '[') {
            return matchClass(index + 1, value);
        }
        int literalIndex = pattern[index] == '\\' && index + 1 < pattern.length ? index + 1 : index;
        return pattern[literalIndex] == value ? literalIndex + 1 : MISMATCH;
    }

    /** An unterminated class extends to the end of the pattern. */
    private int matchClass(int startIndex, byte value) {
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
        return matched != negated ? Math.min(index + 1, pattern.length) : MISMATCH;
    }

    private static boolean isBetween(int value, int firstBound, int secondBound) {
        return value >= Math.min(firstBound, secondBound) && value <= Math.max(firstBound, secondBound);
    }
}
