package dev.tessaline.core.replication.command;

import java.util.OptionalLong;

/** Parses integers as Redis does: no plus sign, leading zero, negative zero or white space. */
public final class Decimals {
    private Decimals() {}

    public static OptionalLong parseLong(byte[] text, int startIndex, int endIndex) {
        boolean negative = startIndex < endIndex && text[startIndex] == '-';
        int firstDigitIndex = negative ? startIndex + 1 : startIndex;
        if (firstDigitIndex >= endIndex || (text[firstDigitIndex] == '0' && endIndex - startIndex > 1)) {
            return OptionalLong.empty();
        }
        long value = 0;
        try {
            for (int index = firstDigitIndex; index < endIndex; index++) {
                int digit = text[index] - '0';
                if (digit < 0 || digit > 9) {
                    return OptionalLong.empty();
                }
                value = Math.addExact(Math.multiplyExact(value, 10), negative ? -digit : digit);
            }
        } catch (ArithmeticException _) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(value);
    }
}
