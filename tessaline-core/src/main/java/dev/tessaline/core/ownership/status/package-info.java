/**
 * What the ownership protocol reports to operators: unfinished moves with their causes, and counted, logged events.
 */
@NullMarked
package dev.tessaline.core.ownership.status;

import org.jspecify.annotations.NullMarked;
