package dev.tessaline.bench.operations;

import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Forwards TCP and UDP from one port to another, as a container runtime does. */
final class PortMapping implements Closeable {
    private static final int MAX_DATAGRAM_BYTES = 2048;

    private final InetSocketAddress target;
    private final List<Closeable> sockets = new CopyOnWriteArrayList<>();

    private interface SocketTask {
        void run() throws IOException;
    }

    PortMapping(InetSocketAddress published, InetSocketAddress target) throws IOException {
        this.target = target;
        ServerSocket listener = new ServerSocket(published.getPort(), 0, published.getAddress());
        startTask(listener, () -> forwardConnections(listener));
        DatagramSocket datagrams = new DatagramSocket(published);
        startTask(datagrams, () -> forwardDatagrams(datagrams));
    }

    @Override
    public void close() throws IOException {
        for (Closeable socket : sockets) {
            socket.close();
        }
    }

    private void forwardConnections(ServerSocket listener) throws IOException {
        while (true) {
            Socket outer = listener.accept();
            startTask(outer, () -> {
                Socket inner = new Socket(target.getAddress(), target.getPort());
                startTask(inner, () -> outer.getInputStream().transferTo(inner.getOutputStream()));
                inner.getInputStream().transferTo(outer.getOutputStream());
            });
        }
    }

    private void forwardDatagrams(DatagramSocket outer) throws IOException {
        Map<SocketAddress, DatagramSocket> innerSockets = new HashMap<>();
        while (true) {
            DatagramPacket packet = receivePacket(outer);
            SocketAddress sender = packet.getSocketAddress();
            if (!innerSockets.containsKey(sender)) {
                DatagramSocket inner = new DatagramSocket(0, outer.getLocalAddress());
                innerSockets.put(sender, inner);
                startTask(inner, () -> forwardReplies(inner, outer, sender));
            }
            packet.setSocketAddress(target);
            innerSockets.get(sender).send(packet);
        }
    }

    private static void forwardReplies(DatagramSocket inner, DatagramSocket outer, SocketAddress receiver)
            throws IOException {
        while (true) {
            DatagramPacket packet = receivePacket(inner);
            packet.setSocketAddress(receiver);
            outer.send(packet);
        }
    }

    private static DatagramPacket receivePacket(DatagramSocket socket) throws IOException {
        DatagramPacket packet = new DatagramPacket(new byte[MAX_DATAGRAM_BYTES], MAX_DATAGRAM_BYTES);
        socket.receive(packet);
        return packet;
    }

    private void startTask(Closeable socket, SocketTask task) {
        sockets.add(socket);
        Thread.startVirtualThread(() -> {
            try (socket) {
                task.run();
            } catch (IOException _) {
                // One end, or the mapping, was closed.
            }
        });
    }
}
