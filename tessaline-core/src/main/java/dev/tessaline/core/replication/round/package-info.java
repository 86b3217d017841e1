/** Sends one request to replicas until their replies form a quorum. Start at {@code Round}. */
@NullMarked
package dev.tessaline.core.replication.round;

import org.jspecify.annotations.NullMarked;
