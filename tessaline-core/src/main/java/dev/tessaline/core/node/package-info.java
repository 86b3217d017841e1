/**
 * Assembles the protocol components into a {@code Node}, and decides how a process enters its cluster: as a founder,
 * as a new member, or as a member that restarted. {@code NodeAdmin} is the operator's interface.
 */
@NullMarked
package dev.tessaline.core.node;

import org.jspecify.annotations.NullMarked;
