package dev.tessaline.server.resp;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServerState;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.slots.ClusterTopology;
import dev.tessaline.server.resp.slots.SlotHints;
import java.util.List;
import java.util.function.Function;

/** {@code CLUSTER}. The control loop builds the replies, so that a large map does not delay a data loop. */
final class ClusterCommands {
    private final ServerState server;

    ClusterCommands(ServerState server) {
        this.server = server;
    }

    List<Command> getCommands() {
        return List.of(Command.createContainer(
                "cluster",
                List.of(
                        defineQuery("slots", ClusterTopology::getSlots),
                        defineQuery("shards", ClusterTopology::getShards),
                        defineQuery("nodes", ClusterTopology::getNodes),
                        defineQuery("info", ClusterTopology::getInfo),
                        defineQuery("myid", ClusterTopology::getLocalId),
                        new Command("keyslot", 3, ClusterCommands::runKeySlot))));
    }

    private static void runKeySlot(Request request) {
        request.checkKeyLength(2);
        request.complete(Reply.ofInteger(KeyTokens.computeSlot(request.getBytes(2))));
    }

    private Command defineQuery(String name, Function<ClusterTopology, Reply> query) {
        return new Command(name, 2, request -> {
            SlotHints hints = server.isProxy() ? null : server.getBackend().slotHints();
            if (hints == null) {
                // Libraries recognize this message of Redis.
                throw new CommandException("ERR This instance has cluster support disabled");
            }
            request.getConnection().suspendDispatchUntilComplete(request);
            EventLoop dataLoop = request.getConnection().getLoop();
            server.getControlLoop().execute(() -> {
                Reply reply = query.apply(hints.getTopology());
                dataLoop.execute(() -> request.completeIfFits(reply));
            });
        });
    }
}
