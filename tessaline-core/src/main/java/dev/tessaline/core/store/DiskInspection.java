package dev.tessaline.core.store;

/**
 * The condition of the data directory when it was opened.
 *
 * @param acknowledge tells storage, without blocking, that the consequences of {@code condition} are durable, so that
 *     the next opening may report INTACT
 */
public record DiskInspection(DiskCondition condition, Runnable acknowledge) {}
