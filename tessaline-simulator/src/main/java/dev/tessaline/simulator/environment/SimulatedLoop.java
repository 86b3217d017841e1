package dev.tessaline.simulator.environment;

import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.simulator.disk.DiskSession;
import dev.tessaline.simulator.time.VirtualEventLoop;

/** What the components on one event loop of a simulated process are constructed with. */
public record SimulatedLoop(
        VirtualEventLoop eventLoop,
        Environment environment,
        SimulatedTransport transport,
        MessageDispatcher dispatcher,
        DiskSession store) {}
