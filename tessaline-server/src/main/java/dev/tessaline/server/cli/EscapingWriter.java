package dev.tessaline.server.cli;

import java.io.IOException;
import java.io.Writer;

/** Escapes control characters other than line feeds and tabs, since messages quote files, keys and the replies of other servers. */
final class EscapingWriter extends Writer {
    private final Writer target;

    EscapingWriter(Writer target) {
        this.target = target;
    }

    @Override
    public void write(char[] characters, int offset, int length) throws IOException {
        for (int index = offset; index < offset + length; index++) {
            char character = characters[index];
            if (Character.isISOControl(character) && character != '\n' && character != '\t') {
                target.write("\\x%02x".formatted((int) character));
            } else {
                target.write(character);
            }
        }
    }

    @Override
    public void flush() throws IOException {
        target.flush();
    }

    @Override
    public void close() throws IOException {
        target.close();
    }
}
