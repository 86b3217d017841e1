package dev.tessaline.server.resp;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.limits.ReadWindow;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The steps that all data commands share: redirection, memory accounting and the mapping of failures. Thread-safe. */
final class KeyAccess {
    private static final Map<RequestException.Kind, Reply> FAILURE_REPLIES = Arrays.stream(
                    RequestException.Kind.values())
            .collect(Collectors.toUnmodifiableMap(
                    kind -> kind, kind -> Reply.ofError(kind + " " + kind.getDescription())));

    private final ServerState server;

    KeyAccess(ServerState server) {
        this.server = server;
    }

    static Reply getFailureReply(Exception cause) {
        return Objects.requireNonNull(FAILURE_REPLIES.get(((RequestException) cause).getKind()));
    }

    static boolean isTimeout(Reply.Failure failure) {
        return failure.code().equals(RequestException.Kind.NOQUORUM.name())
                || failure.code().equals(RequestException.Kind.UNCERTAIN.name());
    }

    /** Returns the key that clients route the command by, or refuses the command with MOVED. */
    Key getFirstKey(Request request) {
        Key key = request.getKey(1);
        int slot = KeyTokens.getSlot(key.getToken());
        NodeAddress target = request.getSession()
                .redirectPolicy
                .findRedirect(server.getBackend().slotHints().getHistory(), slot);
        if (target != null) {
            throw new CommandException("MOVED %d %s:%d".formatted(slot, target.host(), target.port()));
        }
        return key;
    }

    /** Returns every {@code step}th argument as a key. */
    List<Key> getKeys(Request request, int step) {
        List<Key> keys = new ArrayList<>(request.getArgumentCount() / step);
        keys.add(getFirstKey(request));
        for (int index = 1 + step; index < request.getArgumentCount(); index += step) {
            keys.add(request.getKey(index));
        }
        return keys;
    }

    /** Reads {@code key} and passes the formatted value, or an error, to {@code destination}. */
    static void readKey(
            Request request,
            Key key,
            Function<@Nullable VersionedValue, Reply> formatter,
            Consumer<Reply> destination) {
        ReadWindow window = request.getConnection().getReadWindow();
        window.startRead();
        request.getService().get(key, new Callback<@Nullable VersionedValue>() {
            @Override
            public void onSuccess(@Nullable VersionedValue value) {
                window.finishRead(value == null ? 0 : value.getValueLength());
                destination.accept(request.reserveReply(formatter.apply(value)));
            }

            @Override
            public void onFailure(Exception cause) {
                window.cancelRead();
                destination.accept(getFailureReply(cause));
            }
        });
    }

    static <T> Callback<T> createWriteCallback(Function<T, Reply> formatter, Consumer<Reply> destination) {
        return Callback.of(
                result -> destination.accept(formatter.apply(result)),
                cause -> destination.accept(getFailureReply(cause)));
    }
}
