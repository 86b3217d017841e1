package dev.tessaline.core.replication.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tessaline.core.replication.UpdateResult;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The arithmetic of INCRBYFLOAT. Redis computes with the {@code long double} of x86, whose significand has 64 bits, and
 * prints 17 decimal places. Its rounding errors show in the replies, so this class reproduces them exactly.
 */
final class ExtendedFloats {
    static final String INVALID_MESSAGE = "value is not a valid float";

    private static final int SIGNIFICAND_BITS = 64;
    private static final int DECIMAL_PLACES = 17;
    private static final int MAX_TEXT_BYTES = 5119;
    private static final BigDecimal OVERFLOW_THRESHOLD = new BigDecimal(BigInteger.ONE.shiftLeft(16_384));
    private static final BigDecimal UNDERFLOW_THRESHOLD = new BigDecimal("1.82e-4951");
    private static final Pattern FINITE = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
    private static final Pattern INFINITE = Pattern.compile("(?i)[+-]?inf(inity)?");

    private ExtendedFloats() {}

    /** Returns an error, or a result without a state whose value is the sum. A {@code value} of null counts as 0. */
    static UpdateResult addFloat(byte @Nullable [] value, byte[] amount, String invalidValueMessage) {
        BigDecimal first = value == null ? BigDecimal.ZERO : parseFinite(value);
        BigDecimal second = parseFinite(amount);
        if (second == null && !isInfinite(amount)) {
            return UpdateResult.ofError(INVALID_MESSAGE);
        }
        if (value != null && first == null && !isInfinite(value)) {
            return UpdateResult.ofError(invalidValueMessage);
        }
        BigDecimal sum = first == null || second == null ? null : roundSignificand(first.add(second));
        if (sum == null || sum.abs().compareTo(OVERFLOW_THRESHOLD) >= 0) {
            return UpdateResult.ofError("increment would produce NaN or Infinity");
        }
        String text = sum.setScale(DECIMAL_PLACES, RoundingMode.HALF_EVEN).toPlainString();
        return UpdateResult.ofNoChange(0)
                .withValue(text.replaceFirst("\\.?0{0,17}$", "").getBytes(US_ASCII));
    }

    static boolean isInfinite(byte[] text) {
        return text.length <= MAX_TEXT_BYTES
                && INFINITE.matcher(new String(text, ISO_8859_1)).matches();
    }

    /** Returns null unless {@code text} is a decimal number within the range of the type. */
    static @Nullable BigDecimal parseFinite(byte[] text) {
        String decimal = text.length > MAX_TEXT_BYTES ? "" : new String(text, ISO_8859_1);
        BigDecimal number;
        try {
            number = FINITE.matcher(decimal).matches() ? new BigDecimal(decimal) : null;
        } catch (NumberFormatException _) {
            return null;
        }
        boolean outOfRange = number == null
                || number.abs().compareTo(OVERFLOW_THRESHOLD) >= 0
                || (number.signum() != 0 && number.abs().compareTo(UNDERFLOW_THRESHOLD) < 0);
        return number == null || outOfRange ? null : roundSignificand(number);
    }

    /** Rounds to the nearest number with {@link #SIGNIFICAND_BITS} significant bits, and a tie to the even one. */
    private static BigDecimal roundSignificand(BigDecimal number) {
        if (number.signum() == 0) {
            return BigDecimal.ZERO;
        }
        // This estimate of the binary logarithm is less than two off, so the scaled number has 2 to 6 bits too many.
        int logarithm =
                number.unscaledValue().abs().bitLength() - (int) (number.scale() * (Math.log(10) / Math.log(2)));
        int exponent = SIGNIFICAND_BITS + 4 - logarithm;
        exponent -= scaleByPowerOfTwo(number.abs(), exponent).toBigInteger().bitLength() - SIGNIFICAND_BITS;
        return scaleByPowerOfTwo(scaleByPowerOfTwo(number, exponent).setScale(0, RoundingMode.HALF_EVEN), -exponent);
    }

    private static BigDecimal scaleByPowerOfTwo(BigDecimal number, int exponent) {
        return number.multiply(exponent >= 0 ? BigDecimal.TWO.pow(exponent) : new BigDecimal("0.5").pow(-exponent));
    }
}
