/**
 * The proxy, which coordinates requests without being a member. {@link dev.tessaline.core.proxy.Proxy} is its core, and
 * {@link dev.tessaline.core.proxy.ProxyService} is what a node offers it besides the replica.
 */
@NullMarked
package dev.tessaline.core.proxy;

import org.jspecify.annotations.NullMarked;
