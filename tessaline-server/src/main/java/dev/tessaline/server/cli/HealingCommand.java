package dev.tessaline.server.cli;

import dev.tessaline.server.admin.AdminOperation;
import dev.tessaline.server.client.NodeClient;
import picocli.CommandLine.Command;

@Command(
        name = "healing",
        description = "Pause or resume the automatic replacement of dead nodes.",
        subcommands = {HealingCommand.Pause.class, HealingCommand.Resume.class})
final class HealingCommand {
    @Command(name = "pause", description = "Replace no further node, until healing is resumed.")
    static final class Pause extends ClientCommand {
        @Override
        void runCommand(NodeClient client) {
            new AdminClient(client).executeOperation(AdminOperation.PAUSE_HEALING);
            System.out.println("Healing is paused in the whole cluster. A rebuild that has begun goes on.");
        }
    }

    @Command(name = "resume", description = "End a pause. The delay of each DOWN node starts again.")
    static final class Resume extends ClientCommand {
        @Override
        void runCommand(NodeClient client) {
            new AdminClient(client).executeOperation(AdminOperation.RESUME_HEALING);
            System.out.println("Healing is resumed. The delay of each node that is DOWN starts now.");
        }
    }
}
