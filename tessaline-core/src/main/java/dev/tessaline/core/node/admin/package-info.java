/** Operator commands ({@code NodeAdmin}), the status poll and the background health check. */
@NullMarked
package dev.tessaline.core.node.admin;

import org.jspecify.annotations.NullMarked;
