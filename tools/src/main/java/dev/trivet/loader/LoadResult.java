package dev.trivet.loader;

/** An acknowledged load. If {@code alreadyCommitted}, its label was, and no row was loaded. */
public record LoadResult(long rowCount, int fileCount, boolean alreadyCommitted) {}
