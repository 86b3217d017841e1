/** Export and import of a whole cluster as JSON Lines, through the client port. */
@NullMarked
package dev.tessaline.server.jsonlines;

import org.jspecify.annotations.NullMarked;
