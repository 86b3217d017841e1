package dev.tessaline.server.config;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses sizes such as {@code 512m}, {@code 512MB} and {@code 8 GiB} to bytes. All units are powers of 1,024. */
public final class ByteSizeConverter implements ITypeConverter<Long> {
    private static final List<String> UNIT_PREFIXES = List.of("", "k", "m", "g", "t");
    private static final Pattern SIZE_PATTERN = Pattern.compile("([0-9]{1,15}) *([kmgt]?)(?:i?b)?");

    @Override
    public Long convert(String text) {
        Matcher matcher = SIZE_PATTERN.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new TypeConversionException("'%s' is not a size such as 512m or 8g".formatted(text));
        }
        long unitBytes = 1L << (10 * UNIT_PREFIXES.indexOf(matcher.group(2)));
        return Math.multiplyExact(Long.parseLong(matcher.group(1)), unitBytes);
    }
}
