package dev.trivet.plan;

/**
 * A part of a bucket's disk reads that the scanning worker requests from another replica, whose
 * disks have less to do. The rows and the cached blocks stay on the scanning worker.
 *
 * @param nodeId the worker that serves the reads
 * @param fraction of the bytes that miss the buffer cache; above 0 and at most 1
 */
public record ReplicaShare(int bucket, String nodeId, double fraction) {}
