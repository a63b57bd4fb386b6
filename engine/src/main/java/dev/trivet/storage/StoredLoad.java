package dev.trivet.storage;

/**
 * A sealed load of one table.
 *
 * @param loadId unique in the cluster, over all tables, and never reused
 * @param buckets the buckets that have rows; each has one section on each of its replicas
 * @param storedBytes the size of one replica of all sections
 */
public record StoredLoad(
    long loadId, long rowCount, BucketSet buckets, long replicaMapId, long storedBytes) {
  /** Returns the mean size of a section. */
  public long getSectionBytes() {
    return storedBytes / Math.max(1, buckets.size());
  }

  public StoredLoad withReplicaMapId(long newReplicaMapId) {
    return new StoredLoad(loadId, rowCount, buckets, newReplicaMapId, storedBytes);
  }
}
