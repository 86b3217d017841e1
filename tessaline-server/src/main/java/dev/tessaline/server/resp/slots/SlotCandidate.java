package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.SlotReport;

/**
 * A member as an input of the slot map.
 *
 * @param available whether clients are likely to reach it
 */
record SlotCandidate(Member member, SlotReport report, boolean available) {
    static final int UNAVAILABLE = -1;

    /** Returns the share of its usual load that it should get, or {@link #UNAVAILABLE}. */
    int getShare() {
        return available ? report.share() : UNAVAILABLE;
    }
}
