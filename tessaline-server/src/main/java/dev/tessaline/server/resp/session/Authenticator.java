package dev.tessaline.server.resp.session;

import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.session.ClientSession.Access;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Supplier;

/** Checks the passwords of the two users, {@code default} and {@code admin}. Thread-safe. */
public final class Authenticator {
    public static final String DEFAULT_USER = "default";
    public static final String ADMIN_USER = "admin";

    private final Supplier<Passwords> passwords;

    public Authenticator(RespSettings settings) {
        this.passwords = settings.passwords();
    }

    public Access getInitialAccess() {
        return passwords.get().client().isEmpty() ? getDefaultUserAccess() : Access.NONE;
    }

    /** Returns the access of {@code user}, or refuses the current command. */
    public Access authenticate(String user, byte[] password) {
        Passwords accepted = passwords.get();
        if (user.equals(DEFAULT_USER) && (accepted.client().isEmpty() || matchesAny(password, accepted.client()))) {
            return getDefaultUserAccess();
        }
        if (user.equals(DEFAULT_USER) && matchesAny(password, accepted.readOnly())) {
            return Access.READ_ONLY;
        }
        if (user.equals(ADMIN_USER) && matchesAny(password, accepted.admin())) {
            return Access.ADMIN;
        }
        throw new CommandException("WRONGPASS invalid username-password pair or user is disabled.");
    }

    /** A proxy may have a client password and no admin password. Nobody can then administer it. */
    private Access getDefaultUserAccess() {
        Passwords accepted = passwords.get();
        return accepted.admin().isEmpty() && accepted.client().isEmpty() ? Access.ADMIN : Access.DATA;
    }

    /** The time of each comparison depends only on the length of {@code actual}. */
    private static boolean matchesAny(byte[] actual, List<String> expected) {
        return expected.stream()
                .anyMatch(password -> MessageDigest.isEqual(actual, password.getBytes(StandardCharsets.UTF_8)));
    }
}
