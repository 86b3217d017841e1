package dev.tessaline.core.ownership.descriptor;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * What one node knows about the ownership of a token. {@link #merge} is commutative, associative and idempotent.
 *
 * @param entries one entry per rack, by rack index
 * @param claims the unfinished takeovers in term order; a claim is dropped once its rack's entry reaches its term
 */
public record RangeDescriptor(List<Entry> entries, List<Claim> claims) implements Encodable {
    public static final RangeDescriptor UNKNOWN =
            new RangeDescriptor(Collections.nCopies(Member.RACK_COUNT, Entry.UNKNOWN), List.of());

    public RangeDescriptor {
        if (entries.size() != Member.RACK_COUNT) {
            throw new IllegalArgumentException(
                    "a descriptor needs %d entries, got %d".formatted(Member.RACK_COUNT, entries.size()));
        }
        entries = List.copyOf(entries);
        claims = claims.isEmpty() ? List.of() : selectOpenClaims(entries, claims);
    }

    private static List<Claim> selectOpenClaims(List<Entry> entries, List<Claim> claims) {
        return claims.stream()
                .filter(claim ->
                        claim.term().isAbove(entries.get(claim.rack()).epoch().term()))
                .distinct()
                .sorted(Claim.ORDER)
                .toList();
    }

    public static RangeDescriptor decode(WireReader reader) {
        return new RangeDescriptor(reader.readList(Entry::decode), reader.readList(Claim::decode));
    }

    public Entry getEntry(int rack) {
        return entries.get(rack);
    }

    /** Returns whether this descriptor's entry for {@code rack} supersedes {@code entry}. */
    public boolean supersedes(int rack, Entry entry) {
        return getEntry(rack).supersedes(entry);
    }

    /** Returns whether a claim for {@code rack} has a higher term than {@code entry}. */
    public boolean fences(int rack, Entry entry) {
        return !claims.isEmpty()
                && claims.stream()
                        .anyMatch(claim -> claim.rack() == rack
                                && claim.term().isAbove(entry.epoch().term()));
    }

    public boolean supersedesOrFences(int rack, Entry entry) {
        return supersedes(rack, entry) || fences(rack, entry);
    }

    /** Returns whether this descriptor fences its own entry for {@code rack}. */
    public boolean isFenced(int rack) {
        return fences(rack, getEntry(rack));
    }

    /** Returns whether a handoff or a takeover is unfinished in any rack. */
    public boolean hasMove() {
        return !claims.isEmpty() || entries.stream().anyMatch(entry -> entry.pending() != null);
    }

    @SuppressWarnings("ReferenceEquality") // A shortcut for the request path, where equal descriptors are one instance.
    public RangeDescriptor merge(RangeDescriptor other) {
        if (this == other || equals(other)) {
            return this;
        }
        List<Entry> mergedEntries = new ArrayList<>();
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            mergedEntries.add(getEntry(rack).merge(other.getEntry(rack)));
        }
        List<Claim> mergedClaims = new ArrayList<>(claims);
        mergedClaims.addAll(other.claims);
        return new RangeDescriptor(mergedEntries, mergedClaims);
    }

    public RangeDescriptor withEntry(int rack, Entry entry) {
        List<Entry> newEntries = new ArrayList<>(entries);
        newEntries.set(rack, entry);
        return new RangeDescriptor(newEntries, claims);
    }

    public RangeDescriptor withClaim(Claim claim) {
        List<Claim> newClaims = new ArrayList<>(claims);
        newClaims.add(claim);
        return new RangeDescriptor(entries, newClaims);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeList(entries);
        writer.writeList(claims);
    }

    @Override
    public String toString() {
        return claims.isEmpty() ? entries.toString() : entries + " " + claims;
    }
}
