package dev.tessaline.bench.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A client library in another language, driven through a script in src/test/external. */
final class ScriptClient implements StockClient {
    private static final Gson GSON = new Gson();

    private final Process process;
    private final Path logFile;

    /** Starts {@code script}, which is an interpreter, a file and its leading arguments. */
    ScriptClient(List<String> script, NodeAddress address, Mode mode, Path logFile, String... options)
            throws IOException {
        List<String> command = new ArrayList<>(script);
        Collections.addAll(command, mode.name(), address.host(), Integer.toString(address.port()));
        Collections.addAll(command, options);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(ProgramResult.EXTERNAL_TEST_DIRECTORY.toFile())
                .redirectError(Redirect.appendTo(logFile.toFile()));
        builder.environment().put("PYTHONUTF8", "1");
        this.process = builder.start();
        this.logFile = logFile;
    }

    @Override
    public String get(String key) {
        JsonElement value = callOperation("get", key);
        return value.isJsonNull() ? null : value.getAsString();
    }

    @Override
    public String set(String key, String value) {
        return callOperation("set", key, value).getAsString();
    }

    @Override
    public String setWithExpiry(String key, long seconds, String value) {
        return callOperation("setex", key, Long.toString(seconds), value).getAsString();
    }

    @Override
    public long getTimeToLive(String key) {
        return callOperation("ttl", key).getAsLong();
    }

    @Override
    public long delete(String key) {
        return callOperation("del", key).getAsLong();
    }

    @Override
    public void setNewer(String key, long eventTimeMillis, String value) {
        callOperation("setnewer", key, Long.toString(eventTimeMillis), value);
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private JsonElement callOperation(String... request) {
        try {
            process.outputWriter(UTF_8)
                    .append(GSON.toJson(request))
                    .append('\n')
                    .flush();
            String line = process.inputReader(UTF_8).readLine();
            if (line == null) {
                throw new AssertionError("the script exited: " + Files.readString(logFile));
            }
            JsonObject reply = JsonParser.parseString(line).getAsJsonObject();
            if (reply.has("error")) {
                throw new IllegalStateException(List.of(request) + " failed: " + reply.get("error"));
            }
            return reply.get("result");
        } catch (IOException failure) {
            throw new AssertionError(failure);
        }
    }
}
