package dev.tessaline.bench.load;

import picocli.CommandLine.Option;

/** The command-line form of a {@link Workload}. */
public final class WorkloadOptions {
    @Option(names = "--keys", paramLabel = "COUNT", description = "Keys that the workload reads and writes.")
    int keyCount;

    @Option(names = "--write-fraction", paramLabel = "F", description = "Share of requests that write or delete.")
    double writeFraction;

    @Option(names = "--delete-fraction", paramLabel = "F", description = "Share of writes that are deletes.")
    double deleteFraction;

    @Option(names = "--zipf", paramLabel = "EXPONENT", description = "Skew of reads; 0 is uniform.")
    double zipfExponent;

    @Option(names = "--value-size", paramLabel = "BYTES", description = "Median value size.")
    int valueSizeBytes;

    @Option(names = "--value-size-sigma", paramLabel = "S", description = "Log-normal spread of sizes; 0 is fixed.")
    double valueSizeSigma;

    @Option(names = "--keys-per-read", paramLabel = "COUNT", description = "More than 1 makes each read an MGET.")
    int keysPerRead;

    @Option(
            names = "--mget-fraction",
            paramLabel = "F",
            description = "Share of read keys that MGETs of 20 to 100 keys read.")
    double mgetFraction;

    @Option(names = "--hot-key-fraction", paramLabel = "F", description = "Share of requests for the hot keys.")
    double hotKeyFraction;

    @Option(names = "--hot-keys", paramLabel = "COUNT", description = "Number of hot keys.")
    int hotKeyCount;

    @Option(names = "--cold-keys", paramLabel = "COUNT", description = "Additional keys, only preloaded and read back.")
    int coldKeyCount;

    @Option(names = "--cold-value-size", paramLabel = "BYTES", description = "Median value size of cold keys.")
    int coldValueSizeBytes;

    @Option(
            names = "--cold-slots",
            paramLabel = "COUNT",
            description =
                    "Hash slots that hold the cold keys, which makes ranges as large as in a large cluster; 0 is all.")
    int coldSlotCount;

    @Option(
            names = "--unconfirmed-read-fraction",
            paramLabel = "F",
            description = "Share of reads for keys with a pending or uncertain write.")
    double unconfirmedReadFraction;

    @Option(
            names = "--first-key",
            paramLabel = "NUMBER",
            description = "Number of the first key; generators that run together need disjoint keys.")
    int firstKeyNumber;

    public WorkloadOptions(Workload defaults) {
        keyCount = defaults.keyCount();
        writeFraction = defaults.writeFraction();
        deleteFraction = defaults.deleteFraction();
        zipfExponent = defaults.zipfExponent();
        valueSizeBytes = defaults.valueSizeBytes();
        valueSizeSigma = defaults.valueSizeSigma();
        keysPerRead = defaults.keysPerRead();
        hotKeyFraction = defaults.hotKeyFraction();
        mgetFraction = defaults.mgetFraction();
        hotKeyCount = defaults.hotKeyCount();
        coldKeyCount = defaults.coldKeyCount();
        coldValueSizeBytes = defaults.coldValueSizeBytes();
        unconfirmedReadFraction = defaults.unconfirmedReadFraction();
    }

    public Workload toWorkload() {
        return new Workload(
                keyCount,
                writeFraction,
                deleteFraction,
                zipfExponent,
                valueSizeBytes,
                valueSizeSigma,
                keysPerRead,
                hotKeyFraction,
                hotKeyCount,
                coldKeyCount,
                coldValueSizeBytes,
                unconfirmedReadFraction,
                firstKeyNumber,
                mgetFraction,
                coldSlotCount);
    }
}
