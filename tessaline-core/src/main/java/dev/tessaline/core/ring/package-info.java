/** Members, tokens and the token map that says which node should own each range. */
@NullMarked
package dev.tessaline.core.ring;

import org.jspecify.annotations.NullMarked;
