package dev.tessaline.core.runtime;

import java.util.random.RandomGenerator;

/** The injected services of one event loop. {@code random} is confined to {@code loop}. */
public record Environment(EventLoop loop, Clock clock, RandomGenerator random, EventLog log, Metrics metrics) {}
