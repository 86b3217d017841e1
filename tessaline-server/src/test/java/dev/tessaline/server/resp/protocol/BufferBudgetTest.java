package dev.tessaline.server.resp.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.resp.protocol.BufferBudget.Account;
import dev.tessaline.server.resp.protocol.BufferBudget.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BufferBudgetTest {
    private static final long MAX_BYTES = 64 << 20;

    private final BufferBudget budget = new BufferBudget(MAX_BYTES, 10_000);

    @Test
    void runningReadGetsFreedMemoryBeforeALaterCommand() {
        int valueBytes = 8 << 20;
        var smallBudget = new BufferBudget(valueBytes * 3 / 2, 100);
        BufferBudget.Account holder = smallBudget.openAccount(() -> {});
        BufferBudget.Account running = smallBudget.openAccount(() -> {});
        BufferBudget.Account later = smallBudget.openAccount(() -> {});
        holder.reserve(valueBytes);
        if (running.tryReserve(valueBytes, BufferBudget.Priority.RUNNING)
                || later.tryReserve(valueBytes, BufferBudget.Priority.OLDEST)) {
            throw new IllegalStateException("the budget must have room for only one value");
        }

        running.changeClaim(0, valueBytes);
        holder.release(valueBytes);
        var _ = later.tryReserve(valueBytes, BufferBudget.Priority.OLDEST);

        assertThat(running.tryReserve(valueBytes, BufferBudget.Priority.RUNNING))
                .isTrue();
    }

    @Test
    void runningOperationWithAClaimUsesTheSpaceOfTheBypassPool() {
        budget.openAccount(() -> {}).reserve(MAX_BYTES);
        Account running = budget.openAccount(() -> {});
        assertThat(running.tryReserve(MAX_BYTES / 8, Priority.RUNNING)).isFalse();

        running.changeClaim(0, (int) (MAX_BYTES / 8));

        assertThat(running.tryReserve(MAX_BYTES / 8, Priority.RUNNING)).isTrue();
        assertThat(running.tryReserve(MAX_BYTES / 4, Priority.RUNNING)).isFalse();
    }

    /** The sizes are those of a default proxy. Each connection holds a long key and room for a small value. */
    @Test
    @ExpectedToFail(
            value = "the small commands of all connections and one block on 8 MiB can each exceed the budget",
            withExceptions = AssertionError.class)
    void allConnectionsHoldAtMostTwiceTheBudget() {
        int maxBytes = 23 << 20;
        var proxyBudget = new BufferBudget(maxBytes, 4096);
        List<Account> accounts = Stream.generate(() -> proxyBudget.openAccount(() -> {}))
                .limit(4096)
                .toList();
        accounts.forEach(account -> account.reserve(8 << 10));
        accounts.forEach(account -> account.tryReserve(24 << 20, Priority.OLDEST));

        var _ = accounts.getFirst().tryReserve(24 << 20, Priority.OLDEST);

        assertThat(accounts.stream().mapToLong(Account::getUsedBytes).sum()).isLessThan(2L * maxBytes);
    }

    /** Each command holds a part of its arguments, and waits twice: for the rest of them, and for its reply. */
    @Test
    void commandThatHasExceededTheBudgetFinishesBeforeAnotherMay() {
        var smallBudget = new BufferBudget(1 << 20, 1000);
        List<Account> accounts = Stream.generate(() -> smallBudget.openAccount(() -> {}))
                .limit(100)
                .toList();
        accounts.forEach(account -> account.reserve(16_000));
        accounts.forEach(account -> account.tryReserve(100_000, Priority.OLDEST));

        for (int round = 0; round < 3; round++) {
            accounts.stream()
                    .filter(account -> account.getUsedBytes() < 200_000)
                    .forEach(account -> {
                        if (account.tryReserve(100_000, Priority.OLDEST) && account.getUsedBytes() < 200_000) {
                            var _ = account.tryReserve(100_000, Priority.OLDEST);
                        }
                    });
        }

        assertThat(accounts)
                .filteredOn(account -> account.getUsedBytes() > 16_000)
                .hasSize(1);
    }

    @Test
    void greedyPipelineLeavesRoomForOtherPipelinesAndLargeCommands() {
        assertThat(fillPipeline()).isBetween(MAX_BYTES / 2, MAX_BYTES * 3 / 4);

        assertThat(fillPipeline()).isGreaterThan(1 << 20);
        assertThat(budget.openAccount(() -> {}).tryReserve(8 << 20, Priority.OLDEST))
                .isTrue();
    }

    @Test
    void anyNumberOfGreedyPipelinesLeavesRoomForOneCommand() {
        long totalBytes = 0;
        for (int index = 0; index < 5000; index++) {
            totalBytes += fillPipeline();
        }

        assertThat(totalBytes).isLessThan(2 * MAX_BYTES);
        assertThat(budget.openAccount(() -> {}).tryReserve(40_000, Priority.OLDEST))
                .isTrue();
    }

    @Test
    void fullBudgetStopsAPipelineOfSmallCommands() {
        budget.openAccount(() -> {}).reserve(MAX_BYTES);
        Account account = budget.openAccount(() -> {});

        for (int count = 0; count < 1000 && account.hasRoomForCommand(); count++) {
            account.reserve(600);
        }

        assertThat(account.getUsedBytes()).isBetween(600L, MAX_BYTES / 10_000 + 600);
    }

    @Test
    void waitersWhoseArgumentsFillTheBudgetRunOneAtATime() {
        long replyBytes = MAX_BYTES * 3 / 4;
        List<Account> waiters = new ArrayList<>();
        for (int count = 0; count < 12; count++) {
            waiters.add(budget.openAccount(() -> {}));
            waiters.getLast().reserve(MAX_BYTES / 16);
        }
        waiters.forEach(waiter ->
                assertThat(waiter.tryReserve(replyBytes, Priority.OLDEST)).isFalse());

        while (!waiters.isEmpty()) {
            List<Account> admitted = waiters.stream()
                    .filter(waiter -> waiter.tryReserve(replyBytes, Priority.OLDEST))
                    .toList();

            assertThat(admitted).containsExactly(waiters.getFirst());
            waiters.removeFirst().close();
        }
    }

    @Test
    void paddedCommandRunsAloneAndLeavesNoBypassPool() {
        Account holder = budget.openAccount(() -> {});
        holder.reserve(MAX_BYTES / 2);
        AtomicInteger notificationCount = new AtomicInteger();
        Account waiter = budget.openAccount(notificationCount::incrementAndGet);
        assertThat(waiter.tryReserve(MAX_BYTES * 3 / 2, Priority.OLDEST)).isFalse();

        holder.close();

        assertThat(notificationCount).hasValue(1);
        assertThat(waiter.tryReserve(MAX_BYTES * 3 / 2, Priority.OLDEST)).isTrue();
        for (int count = 0; count < 2; count++) {
            assertThat(budget.openAccount(() -> {}).tryReserve(100_000, Priority.OLDEST))
                    .isFalse();
        }
    }

    /** The busy connection always holds something, and acquires as much as it releases. */
    @Test
    void connectionThatIsNeverIdleDoesNotDelayAWaiter() {
        Account large = budget.openAccount(() -> {});
        assertThat(large.tryReserve(MAX_BYTES / 4, Priority.PIPELINED)).isTrue();
        Account waiter = budget.openAccount(() -> {});

        for (int step = 0; !waiter.tryReserve(MAX_BYTES, Priority.OLDEST); step++) {
            assertThat(step).isLessThan(200);
            large.release(100_000);
            large.returnSurplus();
            var _ = large.tryReserve(100_000, Priority.PIPELINED);
        }
    }

    @Test
    void onlyMuchSmallerCommandsOvertakeAWaiter() {
        Account holder = budget.openAccount(() -> {});
        assertThat(holder.tryReserve(40 << 20, Priority.OLDEST)).isTrue();
        AtomicInteger notificationCount = new AtomicInteger();
        Account waiter = budget.openAccount(notificationCount::incrementAndGet);
        assertThat(waiter.tryReserve(20 << 20, Priority.OLDEST)).isFalse();
        Account similar = budget.openAccount(() -> {});

        assertThat(similar.tryReserve(12 << 20, Priority.OLDEST)).isFalse();
        assertThat(budget.openAccount(() -> {}).tryReserve(1 << 20, Priority.OLDEST))
                .isTrue();

        holder.close();
        assertThat(notificationCount).hasValue(1);
        assertThat(waiter.tryReserve(20 << 20, Priority.OLDEST)).isTrue();
        assertThat(similar.tryReserve(12 << 20, Priority.OLDEST)).isTrue();
    }

    /** The budget is a proxy's. Each step ends the oldest command, whose client sends its next one before the waiters ask again. */
    @Test
    void hundredsOfClientsWithLargeValuesWaitForOneCommandOfEachOther() {
        int clientCount = 300;
        int valueBytes = 500_000;
        var proxyBudget = new BufferBudget(24 << 20, 4096);
        Queue<Account> running = new ArrayDeque<>();
        List<Account> waiters = new ArrayList<>();
        Map<Account, Integer> arrivalSteps = new HashMap<>();
        while (waiters.size() < clientCount) {
            waiters.add(proxyBudget.openAccount(() -> {}));
            arrivalSteps.put(waiters.getLast(), 0);
        }

        for (int step = 1; step <= 4 * clientCount; step++) {
            for (Account waiter : List.copyOf(waiters).reversed()) {
                if (waiter.tryReserve(valueBytes, Priority.OLDEST)) {
                    waiters.remove(waiter);
                    running.add(waiter);
                }
            }
            assertThat(step - waiters.stream().mapToInt(arrivalSteps::get).min().orElseThrow())
                    .as("commands that ended during the longest wait")
                    .isLessThan(clientCount);
            Account finished = running.remove();
            finished.release(valueBytes);
            waiters.add(finished);
            arrivalSteps.put(finished, step);
        }
    }

    /** Each step ends the oldest of the smaller commands, and offers a new one before the waiter asks again. */
    @Test
    void smallerCommandsStopOvertakingAWaiterThatOnlyTheyKeepOut() {
        Queue<Account> running = new ArrayDeque<>();
        for (Account next = budget.openAccount(() -> {});
                next.tryReserve(1 << 20, Priority.RUNNING);
                next = budget.openAccount(() -> {})) {
            running.add(next);
        }
        Account waiter = budget.openAccount(() -> {});

        for (int step = 0; !waiter.tryReserve(8 << 20, Priority.OLDEST); step++) {
            assertThat(step).as("commands that ended before the waiter").isLessThan(64);
            running.remove().close();
            Account next = budget.openAccount(() -> {});
            if (next.tryReserve(1 << 20, Priority.OLDEST)) {
                running.add(next);
            }
            Account small = budget.openAccount(() -> {});
            assertThat(small.tryReserve(30_000, Priority.OLDEST)).isTrue();
            small.close();
        }
    }

    @Test
    void smallerCommandsKeepOvertakingAWaiterThatAnEarlierCommandKeepsOut() {
        assertThat(budget.openAccount(() -> {}).tryReserve(40 << 20, Priority.OLDEST))
                .isTrue();
        assertThat(budget.openAccount(() -> {}).tryReserve(20 << 20, Priority.OLDEST))
                .isFalse();

        for (int count = 0; count < 1000; count++) {
            Account next = budget.openAccount(() -> {});
            assertThat(next.tryReserve(1 << 20, Priority.OLDEST)).isTrue();
            next.close();
        }
    }

    /** Each step ends the oldest of about 2,000 small commands, and offers a new one before the waiter asks again. */
    @Test
    void smallCommandsOfManyConnectionsDoNotStarveAWaiter() {
        Queue<Account> running = new ArrayDeque<>();
        for (Account next = budget.openAccount(() -> {});
                next.tryReserve(36_000, Priority.RUNNING);
                next = budget.openAccount(() -> {})) {
            running.add(next);
        }
        Account waiter = budget.openAccount(() -> {});

        for (int step = 0; !waiter.tryReserve(8 << 20, Priority.OLDEST); step++) {
            assertThat(step).as("commands that ended before the waiter").isLessThan(10_000);
            running.remove().close();
            Account next = budget.openAccount(() -> {});
            if (next.tryReserve(36_000, Priority.OLDEST)) {
                running.add(next);
            }
        }
    }

    /** Returns what a new connection can reserve for pipelined commands. */
    private long fillPipeline() {
        Account account = budget.openAccount(() -> {});
        boolean reserved = true;
        while (reserved) {
            reserved = account.tryReserve(1000, Priority.PIPELINED);
        }
        return account.getUsedBytes();
    }
}
