package dev.tessaline.core.node.context;

import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.RecordStore;

/** What the components of one event loop run on. */
public record LoopContext(
        Environment environment, Transport transport, MessageDispatcher dispatcher, RecordStore store) {}
