package dev.tessaline.server.resp;

import java.util.function.LongSupplier;

/**
 * The sources of the numbers in {@code INFO} and {@code DBSIZE}. Any thread may read them.
 *
 * @param localKeyCount an estimate of the keys of which this node is a replica
 * @param clusterKeyCount an estimate of the keys of the cluster
 * @param commandCount the data commands that this node has answered
 * @param clusterId is read only while the node is a member
 */
public record NodeStatistics(
        LongSupplier localKeyCount, LongSupplier clusterKeyCount, LongSupplier commandCount, LongSupplier clusterId) {}
