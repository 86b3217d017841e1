package dev.tessaline.server.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;

/** Paces an event loop immediately before it polls its sockets, as {@link TransportExperiment} selects. */
final class PacedIoHandler implements IoHandler {
    private static final IoHandlerContext NON_BLOCKING_CONTEXT = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private final IoHandler delegate;
    private final TurnPacer pacer = new TurnPacer();
    private boolean flushed;
    private volatile boolean blockingAllowed = true;

    PacedIoHandler(IoHandler delegate) {
        this.delegate = delegate;
    }

    TurnPacer getPacer() {
        return pacer;
    }

    void recordFlush() {
        flushed = true;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (TransportExperiment.PACING == TransportExperiment.Pacing.TASK) {
            return delegate.run(context);
        }
        boolean paced =
                pacer.sampleBusy() && (flushed || TransportExperiment.PACING == TransportExperiment.Pacing.EVERY_TURN);
        flushed = false;
        blockingAllowed = !paced;
        if (!paced) {
            return delegate.run(context);
        }
        if (TransportExperiment.USES_IO_URING) {
            // Submits the sends of this turn, which would otherwise wait for the end of the sleep.
            delegate.run(NON_BLOCKING_CONTEXT);
        }
        pacer.finishTurn();
        return delegate.run(NON_BLOCKING_CONTEXT);
    }

    @Override
    public void wakeup() {
        if (blockingAllowed) {
            delegate.wakeup();
        }
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
