/**
 * The immutable values that say who owns a range: a {@code RangeDescriptor} has one {@code Entry} per rack, ordered by {@code Epoch}, and a {@code Claim} for each unfinished takeover. Data loops read them from {@code PublishedRanges}.
 */
@NullMarked
package dev.tessaline.core.ownership.descriptor;

import org.jspecify.annotations.NullMarked;
