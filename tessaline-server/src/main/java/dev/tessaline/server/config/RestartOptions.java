package dev.tessaline.server.config;

import dev.tessaline.core.ownership.settings.DiskTrust;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings that decide when a restarted node may vote after hearing from one other replica. */
public final class RestartOptions {
    @Option(
            names = "--proof-dir",
            paramLabel = "DIRECTORY",
            description =
                    "Private directory on a memory file system, for the proof that a restarted process has its predecessor's disk. Default: /dev/shm/tessaline-UID.")
    private @Nullable Path proofDirectory;

    // Off by default because a restored disk could lose writes. DiskTrust.ALWAYS has the gain, and when to turn it on.
    @Option(
            names = "--trust-disk",
            description = "State that this disk is never restored or cloned, as if confirm-disk followed every start.")
    private boolean trustDisk;

    // DiskTrust.NEVER describes the trade-off.
    @Option(
            names = "--require-both-witnesses",
            description =
                    "Ignore the proof, so that every restart waits for both other replicas. For machines whose memory is restored from snapshots.")
    private boolean requireBothWitnesses;

    void validateSettings() {
        if (trustDisk && requireBothWitnesses) {
            throw new ConfigurationException(
                    "--trust-disk contradicts --require-both-witnesses; set at most one of them");
        }
    }

    /** Returns null for the default. */
    public @Nullable Path getProofDirectory() {
        return proofDirectory;
    }

    public DiskTrust getDiskTrust() {
        if (requireBothWitnesses) {
            return DiskTrust.NEVER;
        }
        return trustDisk ? DiskTrust.ALWAYS : DiskTrust.WITH_PROOF;
    }
}
