package dev.tessaline.bench.audit;

import com.google.gson.Gson;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.zip.GZIPOutputStream;

/** The calls of one audit, and the violations that were evident without a search. Thread-safe. */
final class Recording {
    private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final long originNanos = System.nanoTime();
    private final AtomicLong lastId = new AtomicLong();
    private final List<Call> calls = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private final HashKeys hashKeys = new HashKeys(() -> getTimeMicros() / 1000);
    private volatile boolean conditionalWrites;
    private volatile Predicate<Call> permittedFloorErrors = _ -> false;

    /** Declares that every node has feature level 5, below which proposals get ERR and the count of DEL is inexact. */
    void enableConditionalWrites() {
        conditionalWrites = true;
    }

    boolean hasConditionalWrites() {
        return conditionalWrites;
    }

    /** Any other {@link Call#WRONG_FLOOR} is a violation. */
    void permitFloorErrors(Predicate<Call> isPermitted) {
        permittedFloorErrors = isPermitted;
    }

    boolean isPermittedFloorError(Call call) {
        return permittedFloorErrors.test(call);
    }

    /** Returns Unix time from a monotonic clock. */
    long getTimeMicros() {
        return originMicros + (System.nanoTime() - originNanos) / 1000;
    }

    HashKeys getHashKeys() {
        return hashKeys;
    }

    long createId() {
        return lastId.incrementAndGet();
    }

    void logEvent(String description) {
        System.out.println(Instant.ofEpochMilli(getTimeMicros() / 1000) + " " + description);
    }

    synchronized void addCall(Call call) {
        calls.add(call);
    }

    synchronized void addViolation(String description) {
        logEvent("VIOLATION: " + description);
        violations.add(description);
    }

    synchronized List<Call> getCalls() {
        return List.copyOf(calls);
    }

    synchronized List<String> getViolations() {
        return List.copyOf(violations);
    }

    /** Writes the calls as gzipped JSON Lines. */
    void writeCalls(Path file) throws IOException {
        Gson gson = new Gson();
        try (Writer writer = new BufferedWriter(
                new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), StandardCharsets.UTF_8))) {
            for (Call call : getCalls()) {
                writer.write(gson.toJson(call) + "\n");
            }
        }
    }
}
