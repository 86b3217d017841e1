package dev.tessaline.bench.audit;

import dev.tessaline.core.ring.NodeAddress;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A RESP2 connection that never resends a command. Confined to one thread. */
public final class BlockingConnection implements Closeable {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final int READ_TIMEOUT_MILLIS = 20_000;

    public record ErrorReply(String code) {}

    private final Socket socket = new Socket();
    private final DataInputStream input;
    private final OutputStream output;

    public BlockingConnection(NodeAddress address) throws IOException {
        socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new BufferedOutputStream(socket.getOutputStream());
    }

    public void writeCommand(String name, List<?> arguments) throws IOException {
        writeLine("*" + (arguments.size() + 1));
        writeArgument(name);
        for (Object argument : arguments) {
            writeArgument(argument);
        }
    }

    /** Sends the buffered commands, and returns a byte array, a string, a list, an {@link ErrorReply} or null. */
    public @Nullable Object readReply() throws IOException {
        output.flush();
        char type = (char) input.readUnsignedByte();
        String line = readLine();
        return switch (type) {
            case '+', ':' -> line;
            case '-' -> parseError(line);
            case '$' -> line.equals("-1") ? null : readBulkString(Integer.parseInt(line));
            case '*' -> line.equals("-1") ? null : readArray(Integer.parseInt(line));
            default -> throw new IllegalStateException("expected a RESP2 reply, got " + type + line);
        };
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static ErrorReply parseError(String line) {
        if (line.startsWith("ERR reply must be at most")) {
            return new ErrorReply(Call.REPLY_TOO_LARGE);
        }
        if (line.startsWith("ERR the key ignores reports up to")) {
            return new ErrorReply(Call.WRONG_FLOOR);
        }
        if (line.endsWith("finish the upgrade first")) {
            return new ErrorReply(Call.NEEDS_UPGRADE);
        }
        return line.equals("ERR value is not an integer or out of range")
                ? ReplyDecoder.NOT_AN_INTEGER
                : new ErrorReply(line.split(" ", 2)[0].intern());
    }

    private void writeArgument(Object argument) throws IOException {
        byte[] bytes =
                argument instanceof byte[] raw ? raw : argument.toString().getBytes(StandardCharsets.UTF_8);
        writeLine("$" + bytes.length);
        output.write(bytes);
        writeLine("");
    }

    private void writeLine(String line) throws IOException {
        output.write((line + "\r\n").getBytes(StandardCharsets.UTF_8));
    }

    private byte[] readBulkString(int length) throws IOException {
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        input.skipNBytes(2);
        return bytes;
    }

    private List<@Nullable Object> readArray(int length) throws IOException {
        List<@Nullable Object> elements = new ArrayList<>();
        while (elements.size() < length) {
            elements.add(readReply());
        }
        return elements;
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = input.readUnsignedByte(); next != '\r'; next = input.readUnsignedByte()) {
            line.append((char) next);
        }
        input.skipNBytes(1);
        return line.toString();
    }
}
