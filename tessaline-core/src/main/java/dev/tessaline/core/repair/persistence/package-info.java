/** The state that repair keeps in the metadata store: cursors, gaps in the change log, and purge bounds. */
@NullMarked
package dev.tessaline.core.repair.persistence;

import org.jspecify.annotations.NullMarked;
