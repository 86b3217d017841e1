package dev.tessaline.core.store;

import java.util.List;

/**
 * Consecutive entries of the change log. It may be empty without being complete.
 *
 * @param complete whether {@code next} is past every write that was visible when the read was requested
 */
public record ChangePage(List<RecordHeader> changes, ChangeCursor next, boolean complete) {}
