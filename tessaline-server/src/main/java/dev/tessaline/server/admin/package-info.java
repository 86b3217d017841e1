/**
 * What operators and their tools call on a running node: the {@code TESSALINE} commands on the client port, and the
 * read-only HTTP port with the status page, {@code /status}, {@code /ready} and {@code /metrics}.
 */
@NullMarked
package dev.tessaline.server.admin;

import org.jspecify.annotations.NullMarked;
