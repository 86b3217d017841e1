/** Bounds on the input and the values that client commands may have in progress, and on how long they wait. */
@NullMarked
package dev.tessaline.server.resp.limits;

import org.jspecify.annotations.NullMarked;
