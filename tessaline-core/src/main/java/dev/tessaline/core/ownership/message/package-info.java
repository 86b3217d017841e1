/**
 * The wire messages of the ownership protocol: each idempotent {@code RangeRequest} is answered by a {@code RangeReport}, in one batch per peer.
 */
@NullMarked
package dev.tessaline.core.ownership.message;

import org.jspecify.annotations.NullMarked;
