package dev.tessaline.server.resp.protocol;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Splits a line such as {@code SET key "a b\x00"} into arguments, with the quoting rules of Redis. */
final class InlineCommand {
    private final byte[] line;
    private final int length;
    private int index;

    private InlineCommand(byte[] line, int length) {
        this.line = line;
        this.length = length;
    }

    static List<byte[]> splitArguments(byte[] line, int length) throws ProtocolException {
        InlineCommand parser = new InlineCommand(line, length);
        List<byte[]> arguments = new ArrayList<>();
        while (parser.index < length) {
            if (parser.isAtSeparator()) {
                parser.index++;
            } else {
                arguments.add(parser.readArgument());
            }
        }
        return arguments;
    }

    private boolean isAtSeparator() {
        return index == length || line[index] == ' ' || (line[index] >= '\t' && line[index] <= '\r');
    }

    private byte[] readArgument() throws ProtocolException {
        ByteArrayOutputStream argument = new ByteArrayOutputStream();
        while (!isAtSeparator()) {
            byte next = line[index++];
            if (next == '"' || next == '\'') {
                readQuoted(next, argument);
            } else {
                argument.write(next);
            }
        }
        return argument.toByteArray();
    }

    private void readQuoted(byte quote, ByteArrayOutputStream argument) throws ProtocolException {
        while (index < length && line[index] != quote) {
            byte next = line[index++];
            boolean escape = next == '\\' && index < length && (quote == '"' || line[index] == '\'');
            argument.write(escape ? readEscape() : next);
        }
        if (index++ == length || !isAtSeparator()) {
            throw new ProtocolException("unbalanced quotes in request");
        }
    }

    private int readEscape() {
        byte code = line[index++];
        if (code == 'x'
                && index + 1 < length
                && HexFormat.isHexDigit(line[index])
                && HexFormat.isHexDigit(line[index + 1])) {
            index += 2;
            return HexFormat.fromHexDigit(line[index - 2]) * 16 + HexFormat.fromHexDigit(line[index - 1]);
        }
        return switch (code) {
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'b' -> '\b';
            case 'a' -> 0x07;
            default -> code;
        };
    }
}
