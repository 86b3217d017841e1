package dev.tessaline.bench.cluster;

import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Decides where each node of a {@link LocalCluster} listens and how its process is launched. */
public interface NodeHosts {
    /**
     * The environment of one node.
     *
     * @param commandPrefix programs that execute the launcher in their own process, such as {@code env} or {@code nsenter}
     * @param startArguments additional arguments of {@code tessaline start}
     */
    record Host(NodeAddress address, List<String> commandPrefix, List<String> startArguments) {
        public Host appendPrefix(List<String> prefix) {
            return new Host(
                    address,
                    Stream.concat(commandPrefix.stream(), prefix.stream()).toList(),
                    startArguments);
        }
    }

    Host createHost(int nodeIndex) throws IOException, InterruptedException;
}
