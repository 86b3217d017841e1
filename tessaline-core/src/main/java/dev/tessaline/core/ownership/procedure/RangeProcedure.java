package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.state.LocalRange;

/**
 * One part of the protocol, written as a function of a range's present state. A run makes the transitions whose
 * conditions hold, asks for the replies that it lacks, and says what it waits for. It may be repeated at any time.
 * Confined to the control loop.
 */
interface RangeProcedure {
    void reconcileRange(LocalRange range);
}
