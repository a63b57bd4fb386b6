package dev.trivet.storage.table;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sealed load of one table.
 *
 * @param loadId unique in the cluster, over all tables, and never reused
 * @param rowCount the stored rows, including deleted ones
 * @param buckets the buckets that have rows; each has one section on each of its replicas
 * @param storedBytes the size of one replica of all sections
 * @param originFilter the rows that a scan reads; null for all, as always in the catalog
 */
public record StoredLoad(
    long loadId,
    long rowCount,
    BucketSet buckets,
    long replicaMapId,
    long storedBytes,
    StoredColumns columns,
    Deletions deletions,
    @Nullable OriginFilter originFilter) {
  /** Sections up to this size cost a scan more in seeks than in bytes. */
  private static final long MAX_TINY_SECTION_BYTES = 64 << 10;

  public StoredLoad {
    // Catalogs of formats 1 to 3 have neither.
    columns = Objects.requireNonNullElse(columns, StoredColumns.IDENTITY);
    deletions = Objects.requireNonNullElse(deletions, Deletions.NONE);
  }

  public StoredLoad(
      long loadId, long rowCount, BucketSet buckets, long replicaMapId, long storedBytes) {
    this(
        loadId,
        rowCount,
        buckets,
        replicaMapId,
        storedBytes,
        StoredColumns.IDENTITY,
        Deletions.NONE,
        null);
  }

  public long getLiveRowCount() {
    return rowCount - deletions.rowCount();
  }

  public boolean isTiny() {
    return getSectionBytes() <= MAX_TINY_SECTION_BYTES;
  }

  /** Returns the mean size of a section. */
  public long getSectionBytes() {
    return storedBytes / Math.max(1, buckets.size());
  }

  public StoredLoad withReplicaMapId(long newReplicaMapId) {
    return new StoredLoad(
        loadId, rowCount, buckets, newReplicaMapId, storedBytes, columns, deletions, originFilter);
  }

  public StoredLoad withColumns(StoredColumns newColumns) {
    return new StoredLoad(
        loadId, rowCount, buckets, replicaMapId, storedBytes, newColumns, deletions, originFilter);
  }

  public StoredLoad withDeletions(Deletions newDeletions) {
    return new StoredLoad(
        loadId, rowCount, buckets, replicaMapId, storedBytes, columns, newDeletions, originFilter);
  }

  public StoredLoad withOriginFilter(OriginFilter newFilter) {
    return new StoredLoad(
        loadId, rowCount, buckets, replicaMapId, storedBytes, columns, deletions, newFilter);
  }
}
