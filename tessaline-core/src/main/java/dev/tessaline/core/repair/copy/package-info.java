/**
 * The records that this node holds. {@code LocalCopy} keeps them consistent with the cursors and purge bounds that describe
 * them; {@code RangeScan}, {@code KeyLookup} and {@code ChangeLogServer} read them in bounded pages.
 */
@NullMarked
package dev.tessaline.core.repair.copy;

import org.jspecify.annotations.NullMarked;
