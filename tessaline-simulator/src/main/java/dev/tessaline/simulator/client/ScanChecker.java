package dev.tessaline.simulator.client;

import dev.tessaline.checker.Outcome;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Checks {@link Check#SCAN_COMPLETENESS} for the keys whose presence is certain throughout a scan. */
final class ScanChecker {
    private final Map<Key, KeyState> states = new LinkedHashMap<>();
    private long tick;

    /** Whether a key has a value after a mutation. */
    enum Presence {
        PRESENT,
        ABSENT,
        UNKNOWN
    }

    private static final class KeyState {
        private Presence presence = Presence.UNKNOWN;
        private long lastChangeTick;
        /** The mutations that are in progress or uncertain. */
        private int unresolvedCount;
    }

    void recordMutation(Key key, Call call, Presence result) {
        KeyState state = states.computeIfAbsent(key, _ -> new KeyState());
        boolean startedAlone = state.unresolvedCount++ == 0;
        long startTick = ++tick;
        state.presence = Presence.UNKNOWN;
        state.lastChangeTick = startTick;
        call.addListener(() -> {
            if (call.isSuccessful() && startedAlone && state.lastChangeTick == startTick) {
                state.presence = result;
            }
            state.unresolvedCount -= call.getOutcome() == Outcome.UNCERTAIN ? 0 : 1;
            state.lastChangeTick = ++tick;
        });
    }

    /** Returns the check for the page of a scan that starts now at {@code firstToken}. */
    Consumer<ScanPage> beginScan(long firstToken) {
        long startTick = tick;
        return page -> states.forEach((key, state) -> {
            Presence forbidden = page.keys().contains(key) ? Presence.ABSENT : Presence.PRESENT;
            if (new TokenRange(firstToken, page.lastToken()).contains(key.getToken())
                    && state.lastChangeTick <= startTick
                    && state.presence == forbidden) {
                throw new CheckFailure(
                        Check.SCAN_COMPLETENESS,
                        "key %s is %s, but a scan from token %d returned %s"
                                .formatted(key, state.presence, firstToken, page));
            }
        });
    }
}
