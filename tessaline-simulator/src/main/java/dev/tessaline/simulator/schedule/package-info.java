/**
 * Random fault schedules. {@code SeedRun} is the entry point: a seed selects the parameters of the cluster, a subset of
 * the kinds of fault, and every fault's target, start and duration.
 */
@NullMarked
package dev.tessaline.simulator.schedule;

import org.jspecify.annotations.NullMarked;
