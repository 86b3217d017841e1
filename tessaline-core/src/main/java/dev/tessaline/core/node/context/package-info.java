/** What the other packages of a node share: its settings, its assembled {@code NodeServices}, and the calls between nodes. */
@NullMarked
package dev.tessaline.core.node.context;

import org.jspecify.annotations.NullMarked;
