package dev.tessaline.server.resp.session;

import java.util.List;

/**
 * The passwords that the client port accepts.
 *
 * @param readOnly those with which the user {@code default} may only read
 * @param client those with which the user {@code default} may also write; if empty, clients need no password
 * @param admin those of the user {@code admin}; if these and {@code client} are empty, every client may administer
 */
public record Passwords(List<String> readOnly, List<String> client, List<String> admin) {
    public static final Passwords NONE = new Passwords(List.of(), List.of(), List.of());

    @Override
    public String toString() {
        return "Passwords[redacted]";
    }
}
