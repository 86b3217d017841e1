/**
 * The settings of a node. Each setting is one annotated field, which defines both its flag and its line in the config
 * file. {@link dev.tessaline.server.config.NodeOptions} is the entry point.
 */
@NullMarked
package dev.tessaline.server.config;

import org.jspecify.annotations.NullMarked;
