/**
 * The RESP2 and RESP3 wire formats: {@code RequestParser} reads requests and {@code ReplyWriter} writes replies, both within a {@code BufferBudget}. No class here knows a command.
 */
@NullMarked
package dev.tessaline.server.resp.protocol;

import org.jspecify.annotations.NullMarked;
