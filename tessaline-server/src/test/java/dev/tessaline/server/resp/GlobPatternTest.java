package dev.tessaline.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class GlobPatternTest {
    @Test
    void tokenRangeContainsEveryMatchingKey() {
        var random = new SplittableRandom(1);
        int restrictedMatchCount = 0;
        for (int patternIndex = 0; patternIndex < 20_000; patternIndex++) {
            String text = createText(random, "{{}}aa*?[]\\", 7);
            GlobPattern pattern = new GlobPattern(Key.of(text).getBytes());
            for (int keyIndex = 0; keyIndex < 10; keyIndex++) {
                Key key = Key.of(text.chars()
                        .mapToObj(value ->
                                "{}a".indexOf(value) >= 0 ? Character.toString(value) : createText(random, "{}a*", 2))
                        .collect(Collectors.joining()));
                if (pattern.matches(key.getBytes()) && !pattern.getTokenRange().equals(TokenRange.ALL)) {
                    restrictedMatchCount++;
                    assertThat(pattern.getTokenRange().contains(key.getToken()))
                            .as("pattern %s, key %s", text, key)
                            .isTrue();
                }
            }
        }
        assertThat(restrictedMatchCount).isGreaterThan(1000);
    }

    private static String createText(SplittableRandom random, String alphabet, int maxLength) {
        return random.ints(random.nextInt(maxLength + 1), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    private static final List<Map.Entry<String, String>> REGEX_BY_GLOB_ELEMENT = List.of(
            Map.entry("a", "a"),
            Map.entry("b", "b"),
            Map.entry("*", ".*"),
            Map.entry("?", "."),
            Map.entry("\\*", "\\*"),
            Map.entry("[c-b]", "[bc]"),
            Map.entry("[^a]", "[^a]"),
            Map.entry("[a\\]]", "[a\\]]"));

    @Test
    void agreesWithAnEquivalentRegularExpression() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 20_000; trial++) {
            var elements = random.ints(random.nextInt(6), 0, REGEX_BY_GLOB_ELEMENT.size())
                    .mapToObj(REGEX_BY_GLOB_ELEMENT::get)
                    .toList();
            String glob = elements.stream().map(Map.Entry::getKey).collect(Collectors.joining());
            String regex = elements.stream().map(Map.Entry::getValue).collect(Collectors.joining());
            String input = random.ints(random.nextInt(6), 0, 5)
                    .mapToObj(index -> "abc*]".substring(index, index + 1))
                    .collect(Collectors.joining());
            assertThat(matches(glob, input)).as("%s on %s", glob, input).isEqualTo(input.matches(regex));
        }
    }

    @Test
    void manyStarsDoNotBacktrackExponentially() {
        assertThat(matches("a*".repeat(120) + "b", "a".repeat(4096))).isFalse();
    }

    @Test
    void matchesPatternsOfMoreThan64Elements() {
        for (int length : new int[] {63, 64, 65, 128, 250}) {
            assertThat(matches("*" + "a".repeat(length) + "*b", "a".repeat(300) + "cb"))
                    .isTrue();
            assertThat(matches("*" + "a".repeat(length) + "*b", ("a".repeat(length - 1) + "b").repeat(2)))
                    .isFalse();
        }
    }

    private static boolean matches(String glob, String input) {
        return new GlobPattern(glob.getBytes(StandardCharsets.UTF_8)).matches(input.getBytes(StandardCharsets.UTF_8));
    }
}
