/** The {@code RangeTable} has one {@code LocalRange} per interval. {@code RangeCommitter} persists and publishes its changes before any message reports them. */
@NullMarked
package dev.tessaline.core.ownership.state;

import org.jspecify.annotations.NullMarked;
