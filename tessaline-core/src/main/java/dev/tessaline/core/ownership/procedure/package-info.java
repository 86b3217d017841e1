/** {@code RangeReconciler} applies each {@code RangeProcedure}, such as {@code HandoffSender}, {@code Takeover} and {@code RestartCatchUp}, to the ranges whose inputs changed. */
@NullMarked
package dev.tessaline.core.ownership.procedure;

import org.jspecify.annotations.NullMarked;
