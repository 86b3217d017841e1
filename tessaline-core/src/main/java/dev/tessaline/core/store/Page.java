package dev.tessaline.core.store;

import java.util.List;

/** Consecutive results of a scan in key order. Unless {@code complete}, it has an item, and the scan resumes after the last. */
public record Page<T>(List<T> items, boolean complete) {}
