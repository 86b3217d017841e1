package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/** The host and client port of a node. Its other ports follow from the client port. */
public record NodeAddress(String host, int port) implements Encodable {
    private static final int PEER_PORT_OFFSET = 1000;
    public static final int HTTP_PORT_OFFSET = 2000;
    public static final int CLUSTER_PORT_OFFSET = 3000;
    private static final int MAX_HOST_LENGTH = 253;

    /** The highest client port with which a node starts. */
    public static final int MAX_PORT = 65535 - CLUSTER_PORT_OFFSET;

    /** Releases without a cluster port may have stored this one. */
    private static final int MAX_STORED_PORT = 65535 - HTTP_PORT_OFFSET;

    public NodeAddress {
        if (host.isEmpty() || host.length() > MAX_HOST_LENGTH || !host.chars().allMatch(NodeAddress::isHostCharacter)) {
            throw new IllegalArgumentException("host must be a host name or an IP address, got '%s'".formatted(host));
        }
        if (port < 1 || port > MAX_STORED_PORT) {
            throw new IllegalArgumentException("port must be in [1, %d], got %d".formatted(MAX_STORED_PORT, port));
        }
    }

    private static boolean isHostCharacter(int character) {
        return character < 128 && (Character.isLetterOrDigit(character) || ".-_:%".indexOf(character) >= 0);
    }

    /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. */
    public static NodeAddress parse(String text) {
        int colonIndex = text.lastIndexOf(':');
        String port = text.substring(colonIndex + 1);
        if (colonIndex < 0 || !port.matches("[0-9]{1,9}")) {
            throw new IllegalArgumentException("address must be HOST:PORT, got '%s'".formatted(text));
        }
        return new NodeAddress(text.substring(0, colonIndex).replaceAll("^\\[(.*)]$", "$1"), Integer.parseInt(port));
    }

    public static NodeAddress decode(WireReader reader) {
        return new NodeAddress(reader.readString(), reader.readVarInt());
    }

    /** Returns false if the host is an IP address. */
    public boolean hasHostName() {
        return !host.matches("[0-9.]+|.*:.*");
    }

    public int getPeerPort() {
        return port + PEER_PORT_OFFSET;
    }

    public int getHttpPort() {
        return port + HTTP_PORT_OFFSET;
    }

    /** Returns the port that slot maps name. It differs from the client port only in that it may redirect. */
    public int getClusterPort() {
        return port + CLUSTER_PORT_OFFSET;
    }

    /** Returns every TCP port of the node. */
    public List<Integer> listPorts() {
        return List.of(port, getPeerPort(), getHttpPort(), getClusterPort());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(host);
        writer.writeVarInt(port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
