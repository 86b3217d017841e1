package dev.tessaline.core.store;

import java.util.List;

/**
 * Consecutive entries of the change log. Each is the header that a merge resulted in, so that of a prepare includes
 * the key's record. A page may be empty without being complete.
 *
 * @param complete whether {@code next} is past every write that was visible when the read was requested
 */
public record ChangePage(List<RecordHeader> changes, ChangeCursor next, boolean complete) {}
