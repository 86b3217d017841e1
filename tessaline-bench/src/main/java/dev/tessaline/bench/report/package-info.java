/** The files that a run leaves: the JSON report, the latency plot and the record of every call and reply. */
@NullMarked
package dev.tessaline.bench.report;

import org.jspecify.annotations.NullMarked;
