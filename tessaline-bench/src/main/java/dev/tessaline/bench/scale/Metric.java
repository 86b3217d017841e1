package dev.tessaline.bench.scale;

/** What is sampled from each node: the start of a line of its {@code /metrics} or of its process status. */
enum Metric {
    READY("tessaline_ready "),
    MEMBERS("tessaline_members{"),
    MEMBERS_DOWN("tessaline_members_down "),
    DOWN_VERDICTS("tessaline_down_verdicts_total "),
    SENT_BYTES("tessaline_peer_sent_bytes_total{"),
    GOSSIP_BYTES("tessaline_gossip_sent_bytes_total "),
    HEARTBEAT_BYTES("tessaline_heartbeat_sent_bytes_total "),
    STREAMED_BYTES("tessaline_streaming_received_bytes_total"),
    OWNERSHIP_EVENTS("tessaline_ownership_events_total{"),
    HEALING_EXCLUSIONS("tessaline_healing_started_total "),
    HEAP_BYTES("tessaline_heap_used_bytes "),
    INTERVALS("tessaline_ownership_intervals "),
    CONNECTIONS("tessaline_peer_connections "),
    RESIDENT_KIB("VmRSS:"),
    THREADS("Threads:"),
    CPU_MILLIS("CpuMillis:");

    private final String linePrefix;

    Metric(String linePrefix) {
        this.linePrefix = linePrefix;
    }

    /** Returns the sum of the values of this metric's lines in {@code text}. */
    double parseValue(String text) {
        return text.lines()
                .filter(line -> line.startsWith(linePrefix))
                .mapToDouble(line -> Double.parseDouble(line.split("\\s+", -1)[1]))
                .sum();
    }
}
