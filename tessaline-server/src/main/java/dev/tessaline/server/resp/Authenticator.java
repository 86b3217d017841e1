package dev.tessaline.server.resp;

import dev.tessaline.server.resp.ClientSession.Access;
import dev.tessaline.server.resp.protocol.CommandException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Checks the passwords of the two users, {@code default} and {@code admin}. Thread-safe. */
final class Authenticator {
    static final String DEFAULT_USER = "default";
    private static final String ADMIN_USER = "admin";

    private final @Nullable String clientPassword;
    private final @Nullable String adminPassword;

    Authenticator(RespSettings settings) {
        this.clientPassword = settings.clientPassword();
        this.adminPassword = settings.adminPassword();
    }

    Access getInitialAccess() {
        return clientPassword == null ? getDefaultUserAccess() : Access.NONE;
    }

    /** Returns the access of {@code user}, or refuses the current command. */
    Access authenticate(String user, byte[] password) {
        if (user.equals(DEFAULT_USER) && (clientPassword == null || matches(password, clientPassword))) {
            return getDefaultUserAccess();
        }
        if (user.equals(ADMIN_USER) && adminPassword != null && matches(password, adminPassword)) {
            return Access.ADMIN;
        }
        throw new CommandException("WRONGPASS invalid username-password pair or user is disabled.");
    }

    private Access getDefaultUserAccess() {
        return adminPassword == null ? Access.ADMIN : Access.DATA;
    }

    /** The time that this takes depends only on the length of {@code actual}. */
    private static boolean matches(byte[] actual, String expected) {
        return MessageDigest.isEqual(actual, expected.getBytes(StandardCharsets.UTF_8));
    }
}
