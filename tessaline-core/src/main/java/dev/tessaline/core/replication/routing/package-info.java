/**
 * Chooses the replicas that a coordinator asks, and paces its requests to them. Nothing here decides a result: a wrong choice
 * costs time only. Start at {@code Router} and {@code RequestQueue}.
 */
@NullMarked
package dev.tessaline.core.replication.routing;

import org.jspecify.annotations.NullMarked;
