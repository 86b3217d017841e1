package dev.tessaline.server.config;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Helpers for the UTF-8 files that operators edit. */
public final class TextFiles {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** A second read of a pipe would block or find nothing, and a reload reads all files of its kind again. */
    private static final Map<Path, byte[]> PIPE_CONTENTS = new ConcurrentHashMap<>();

    private TextFiles() {}

    /** Reads the file that the flag {@code settingName} names. */
    static String readText(String settingName, Path file) {
        return readText(settingName, file, StandardCharsets.UTF_8);
    }

    static String readText(String settingName, Path file, Charset charset) {
        try {
            byte[] bytes = PIPE_CONTENTS.get(file);
            if (bytes == null) {
                boolean isPipe = isPipe(file);
                bytes = Files.readAllBytes(file);
                if (isPipe) {
                    PIPE_CONTENTS.put(file, bytes);
                }
            }
            return removeByteOrderMark(
                    charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
        } catch (IOException failure) {
            throw new ConfigurationException(
                    "cannot read %s %s: %s".formatted(settingName, file, describeFailure(failure)), failure);
        }
    }

    /** Returns whether {@code file} is a pipe or a device, such as the result of a shell's process substitution. */
    static boolean isPipe(Path file) {
        return Files.exists(file) && !Files.isRegularFile(file) && !Files.isDirectory(file);
    }

    /** Returns those of {@code files} whose flag is set. */
    static List<Path> listConfigured(@Nullable Path... files) {
        return Stream.of(files).filter(Objects::nonNull).toList();
    }

    public static String removeByteOrderMark(String text) {
        return text.startsWith(BYTE_ORDER_MARK) ? text.substring(BYTE_ORDER_MARK.length()) : text;
    }

    /** Returns the cause of {@code failure}; the JDK's own message is often only the path. */
    public static String describeFailure(IOException failure) {
        return switch (failure) {
            case NoSuchFileException _ -> "no such file or directory";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "a file of that name exists";
            case NotDirectoryException _ -> "not a directory";
            case CharacterCodingException _ -> "the text is not UTF-8; save the file as UTF-8";
            default -> String.valueOf(failure.getMessage());
        };
    }
}
