/** What the node needs from Linux and the JDK does not offer. */
@NullMarked
package dev.tessaline.server.system;

import org.jspecify.annotations.NullMarked;
