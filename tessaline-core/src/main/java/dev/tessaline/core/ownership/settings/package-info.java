/** The timeouts and limits of the ownership protocol. */
@NullMarked
package dev.tessaline.core.ownership.settings;

import org.jspecify.annotations.NullMarked;
