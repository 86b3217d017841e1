/**
 * Injects faults into real node processes from outside them; the server has no fault switch.
 * {@link dev.tessaline.bench.faults.Testbed} is a cluster with the means to do so, and
 * {@link dev.tessaline.bench.faults.FaultRunner} applies a seeded mix of faults under checked load.
 */
@NullMarked
package dev.tessaline.bench.faults;

import org.jspecify.annotations.NullMarked;
