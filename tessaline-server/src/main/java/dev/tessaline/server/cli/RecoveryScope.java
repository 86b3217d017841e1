package dev.tessaline.server.cli;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** The ranges whose loss the operator has accepted: those that have been unavailable at every poll since the command began. */
final class RecoveryScope {
    /** Keeps a request below the limit of 256 KiB for administrative commands. */
    private static final int MAX_RANGES_PER_REQUEST = 8192;

    private final Supplier<RangeSet> unavailableRangeSource;
    private final Consumer<RangeSet> requestSender;
    private RangeSet acceptedRanges = RangeSet.ALL;

    /** Polls {@code unavailableRangeSource} for the first time. */
    RecoveryScope(Supplier<RangeSet> unavailableRangeSource, Consumer<RangeSet> requestSender) {
        this.unavailableRangeSource = unavailableRangeSource;
        this.requestSender = requestSender;
        dropAvailableRanges();
    }

    /** A range that has served again may have acknowledged writes, whose loss nobody has accepted. */
    void dropAvailableRanges() {
        if (!acceptedRanges.isEmpty()) {
            acceptedRanges = acceptedRanges.intersect(unavailableRangeSource.get());
        }
    }

    void requestRecovery() {
        for (List<TokenRange> ranges : acceptedRanges.getRanges().stream()
                .gather(Gatherers.windowFixed(MAX_RANGES_PER_REQUEST))
                .toList()) {
            requestSender.accept(RangeSet.of(ranges));
        }
    }
}
