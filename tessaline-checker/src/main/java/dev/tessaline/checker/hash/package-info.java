/** Checks the history of one key under hash commands, changes of its expiry, and MULTI blocks. It shares no code with the product. */
@NullMarked
package dev.tessaline.checker.hash;

import org.jspecify.annotations.NullMarked;
