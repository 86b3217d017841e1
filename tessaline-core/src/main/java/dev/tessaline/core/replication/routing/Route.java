package dev.tessaline.core.replication.routing;

import org.jspecify.annotations.Nullable;

/**
 * The active members that a descriptor, or a guess of the owners, names. Nobody modifies the arrays.
 *
 * @param owners in rack order
 * @param nodes the owners, pending nodes and claimants
 * @param minorOwner an owner that shares few ranges with this node, if this node and the third owner form a replica group
 * @param handoffOwner an owner that names a pending node
 */
@SuppressWarnings("ArrayRecordComponent") // Routes are compared by identity, and every request iterates over them.
public record Route(
        Peer[] owners,
        Peer[] nodes,
        @Nullable Peer minorOwner,
        @Nullable Peer handoffOwner) {}
