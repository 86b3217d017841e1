/** How a blank process finds its cluster and joins it ({@code ClusterJoin}), or founds one ({@code ClusterCreation}). */
@NullMarked
package dev.tessaline.core.node.discovery;

import org.jspecify.annotations.NullMarked;
