package dev.tessaline.checker.conditional;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Concurrent clients of one correct key. Each call takes effect at a random instant, or is refused or uncertain. */
final class RandomClients {
    final KeyHistory history = new KeyHistory();
    final List<KeyCall> calls = new ArrayList<>();

    private final SplittableRandom random;
    private final Settings settings;
    private final KeySpecification key = new KeySpecification();
    private final List<OpenCall> openCalls = new ArrayList<>();
    private final List<KeyCall> delayedCalls = new ArrayList<>();
    private String lastReadValue = "1";

    /**
     * @param unique whether every value and token is new
     * @param wrongReplyProbability the share of calls that a second, outdated key answers
     */
    record Settings(
            List<KeyCommand.Type> types,
            int clientCount,
            int callCount,
            boolean unique,
            double failureProbability,
            double wrongReplyProbability) {}

    private static final class OpenCall {
        KeyCall call;
        KeyReply reply;
    }

    RandomClients(long seed, Settings settings) {
        this.random = new SplittableRandom(seed);
        this.settings = settings;
        KeySpecification outdatedKey = new KeySpecification();
        while (calls.size() < settings.callCount || !openCalls.isEmpty()) {
            int index = random.nextInt(settings.clientCount);
            if (index < openCalls.size()) {
                advanceCall(
                        openCalls.get(index), random.nextDouble() < settings.wrongReplyProbability ? outdatedKey : key);
            } else if (calls.size() < settings.callCount) {
                beginCall();
            }
            if (!delayedCalls.isEmpty() && random.nextInt(20) == 0) {
                key.executeCommand(delayedCalls.remove(random.nextInt(delayedCalls.size())).command);
            }
            if (random.nextInt(10) == 0) {
                key.tryExpire();
            }
        }
    }

    private void beginCall() {
        OpenCall open = new OpenCall();
        KeyCall previous = !openCalls.isEmpty() && random.nextInt(8) == 0 ? openCalls.getLast().call : null;
        open.call = history.beginPipelinedCall(drawCommand(), "client", previous);
        calls.add(open.call);
        openCalls.add(open);
    }

    private void advanceCall(OpenCall open, KeySpecification target) {
        KeyCall call = open.call;
        boolean failed = random.nextDouble() < settings.failureProbability;
        if (open.reply != null) {
            openCalls.remove(open);
            if (!failed) {
                history.recordReply(call, open.reply);
                lastReadValue =
                        open.reply instanceof KeyReply.Value(String value) && value != null ? value : lastReadValue;
            }
        } else if (openCalls.stream().anyMatch(other -> other.call == call.previousInPipeline)) {
            return;
        } else if (failed) {
            openCalls.remove(open);
            switch (random.nextInt(3)) {
                case 0 -> history.recordRefusal(call);
                case 1 -> delayedCalls.add(call);
                default -> {}
            }
        } else {
            boolean omitted = call.command.optional() && random.nextBoolean();
            open.reply = omitted ? KeyReply.ofBoolean(false) : target.executeCommand(call.command);
            if ((call.command.optional() || call.command.type() == KeyCommand.Type.DEL) && random.nextInt(4) == 0) {
                open.reply = new KeyReply.Acknowledgement();
            }
        }
    }

    private KeyCommand drawCommand() {
        long id = settings.unique ? 100_000 + calls.size() : random.nextInt(12);
        return switch (settings.types.get(random.nextInt(settings.types.size()))) {
            case GET -> KeyCommand.GET;
            case EXISTS -> KeyCommand.EXISTS;
            case DEL -> KeyCommand.DEL;
            case INCRBY -> KeyCommand.createIncrement(settings.unique ? 1 : 1 + random.nextInt(3));
            case APPEND -> KeyCommand.createAppend("," + (settings.unique ? id : id % 3 * 5));
            case SET -> drawSet(settings.unique ? id + "000000000" : id == 11 ? "text" : Long.toString(id - 1));
        };
    }

    private KeyCommand drawSet(String value) {
        KeyCommand set = KeyCommand.createSet(value);
        set = switch (random.nextInt(6)) {
            case 0 -> set.withNx();
            case 1 -> set.withXx();
            case 2 -> set.withIfEq(lastReadValue);
            default -> set;
        };
        return switch (random.nextInt(8)) {
            case 0 -> set.withGet();
            case 1 -> set.withExpiry();
            case 2 -> set.asOptional();
            default -> set;
        };
    }
}
