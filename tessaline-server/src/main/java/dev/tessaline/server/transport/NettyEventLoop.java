package dev.tessaline.server.transport;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Runs core tasks on a Netty event loop. A task that throws has violated an invariant, which is fatal. */
public final class NettyEventLoop implements EventLoop {
    private final io.netty.channel.EventLoop nettyLoop;
    private final Consumer<Throwable> fatalErrorHandler;
    private final TurnPacer pacer;
    private boolean turnEndScheduled;

    NettyEventLoop(
            io.netty.channel.EventLoop nettyLoop, Duration independentTurn, Consumer<Throwable> fatalErrorHandler) {
        pacer = new TurnPacer(independentTurn, System.nanoTime());
        this.nettyLoop = nettyLoop;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    /** Only this loop may use the result. */
    public TurnPacer getPacer() {
        return pacer;
    }

    /**
     * Lets the pacer sleep once all tasks have run, so that the loop reads its sockets next. A sleep among the tasks would be
     * followed by those that storage added meanwhile, and by their sleep, for as long as reads from the disk complete.
     */
    void scheduleTurnEnd() {
        if (!turnEndScheduled && !nettyLoop.isShuttingDown()) {
            turnEndScheduled = true;
            ((SingleThreadEventLoop) nettyLoop).executeAfterEventLoopIteration(this::finishTurn);
        }
    }

    @Override
    public boolean isBatching() {
        return pacer.hasIndependentLoad();
    }

    private void finishTurn() {
        turnEndScheduled = false;
        LockSupport.parkNanos(pacer.finishTurn(System.nanoTime()));
    }

    public void reportFatalError(Throwable cause) {
        fatalErrorHandler.accept(cause);
    }

    @Override
    public void execute(Runnable task) {
        try {
            nettyLoop.execute(() -> runTask(task));
        } catch (RejectedExecutionException _) {
            // The loop has stopped with its node, so nothing waits for the task.
        }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        ScheduledFuture<?> future = nettyLoop.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            reportFatalError(e);
        }
    }
}
