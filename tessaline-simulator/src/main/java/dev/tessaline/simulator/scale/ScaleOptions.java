package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.TokenScheme;
import java.util.function.Consumer;

/**
 * The parameters that only some {@link ScaleScenario}s have.
 *
 * @param scheme the tokens of the FULL_* scenarios
 * @param weekCount the length of YEAR
 * @param fullDelays whether YEAR simulates every second of each healing delay
 * @param progressListener receives one line per week of YEAR
 */
record ScaleOptions(TokenScheme scheme, int weekCount, boolean fullDelays, Consumer<String> progressListener) {
    static final ScaleOptions DEFAULT =
            new ScaleOptions(TokenScheme.GROUPED, YearScenario.WEEKS_PER_YEAR, false, _ -> {});
}
