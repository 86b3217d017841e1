/** Assembles the protocol components into a {@code Node}. */
@NullMarked
package dev.tessaline.core.node;

import org.jspecify.annotations.NullMarked;
