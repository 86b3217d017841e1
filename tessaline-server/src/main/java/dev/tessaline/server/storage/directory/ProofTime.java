package dev.tessaline.server.storage.directory;

import dev.tessaline.core.store.DiskFreshness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A reading of the two clocks by which a {@link DiskProof} lapses. The boot clock cannot be set, and the wall clock covers
 * the pause of a virtual machine, during which the boot clock may stop.
 */
public record ProofTime(long bootMillis, long wallMillis) {
    /** Thread-safe. */
    @FunctionalInterface
    public interface Source {
        ProofTime readTime() throws IOException;
    }

    public static ProofTime readSystemTime() throws IOException {
        String uptime = Files.readString(Path.of("/proc/uptime"));
        double bootSeconds = Double.parseDouble(uptime.substring(0, uptime.indexOf(' ')));
        return new ProofTime((long) (bootSeconds * 1000), System.currentTimeMillis());
    }

    /** Returns what remains at {@code now} of a verdict that was renewed at this time. */
    DiskFreshness applyAge(DiskFreshness freshness, ProofTime now) {
        return freshness.applyAge(
                Duration.ofMillis(now.bootMillis - bootMillis), Duration.ofMillis(now.wallMillis - wallMillis));
    }
}
