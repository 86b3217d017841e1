package dev.tessaline.core.store;

import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * Names the cluster to which the records belong. It is stored beside them, so it outlasts the loss of the metadata.
 *
 * @param clusterId as of the opening; empty if no process at feature level 5 has labelled the records
 * @param writer stores an id in the background, and retries until that succeeds; requires feature level 5
 */
public record ClusterLabel(OptionalLong clusterId, LongConsumer writer) {}
