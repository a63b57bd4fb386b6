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
  /** Sections up to this size cost a scan more in seeks than in bytes. */
  private static final long MAX_TINY_SECTION_BYTES = 64 << 10;

  public boolean isTiny() {
    return getSectionBytes() <= MAX_TINY_SECTION_BYTES;
  }

  /** Returns the mean size of a section. */
  public long getSectionBytes() {
    return storedBytes / Math.max(1, buckets.size());
  }

  public StoredLoad withReplicaMapId(long newReplicaMapId) {
    return new StoredLoad(loadId, rowCount, buckets, newReplicaMapId, storedBytes);
  }
}
