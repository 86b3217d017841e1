/** The settings and credentials of the client port, and what each client has chosen and proved. */
@NullMarked
package dev.tessaline.server.resp.session;

import org.jspecify.annotations.NullMarked;
