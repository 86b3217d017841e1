/**
 * What a node stores about each range ({@code RangeRecord}), and how much of it a restart may trust ({@code StartMode}).
 */
@NullMarked
package dev.tessaline.core.ownership.persistence;

import org.jspecify.annotations.NullMarked;
