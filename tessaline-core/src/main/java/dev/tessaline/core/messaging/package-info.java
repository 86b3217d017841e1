/** Unreliable messages between nodes ({@code Transport}) and request-reply calls on top of them ({@code Rpc}). */
@NullMarked
package dev.tessaline.core.messaging;

import org.jspecify.annotations.NullMarked;
