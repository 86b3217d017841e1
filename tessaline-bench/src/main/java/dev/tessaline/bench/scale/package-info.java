/**
 * Experiments with many real node processes on many hosts. Every host runs {@code ScaleCommand} with the same steps and
 * start time. Hosts never talk to each other: each derives its part from {@code HostLayout}, acts by the wall clock and writes
 * a {@code HostReport} per step. {@code ScaleReportCommand} merges those reports into measurements.
 */
@NullMarked
package dev.tessaline.bench.scale;

import org.jspecify.annotations.NullMarked;
