package dev.trivet.storage;

/** The destination of one load: all that a {@code LoadWriter} needs from the catalog. */
public record LoadTarget(
    long loadId, long tableId, String tableName, TableLayout layout, ReplicaMap replicaMap) {}
