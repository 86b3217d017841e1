/** {@code NodeLifecycle} checks the identity and the data directory of a starting process, and runs it as a member until it must stop. */
@NullMarked
package dev.tessaline.core.node.lifecycle;

import org.jspecify.annotations.NullMarked;
