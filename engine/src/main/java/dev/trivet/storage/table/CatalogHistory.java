package dev.trivet.storage.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Identifies the entries that have produced a catalog, as a version vector.
 *
 * <p>Versions repeat after a restore, and in every cluster. Each coordinator process therefore
 * draws a random <em>id offset</em>, and the id of an entry that it submits is that offset plus the
 * entry's version. A process serves one history only, so a catalog that was restored or rolled back
 * never comes to contain the ids that it has lost, however far its version advances. A load's id is
 * that of the entry that began it.
 *
 * <p>Two empty entries of a process have derived offsets, so that the history shows them. It
 * commits the <em>start entry</em> first, and the <em>confirmation</em> once two workers have
 * stored that.
 *
 * @param clusterId the first id offset, or {@link #NO_ID}
 * @param lastVersions by id offset, the version of that process's last entry
 */
public record CatalogHistory(long clusterId, Map<Long, Long> lastVersions) {
  /** Also the id offset of the entries that catalog formats 1 and 2 store. */
  public static final long NO_ID = 0;

  /** The cluster id that a worker reports if it has data files, but no record of their cluster. */
  public static final long UNKNOWN_CLUSTER_ID = -1;

  public static final CatalogHistory EMPTY = new CatalogHistory(NO_ID, Map.of());

  /** Exceeds every version and every derived offset. */
  public static final long MIN_ID_OFFSET = 1L << 48;

  private static final long CONFIRMATION_BIT = 1L << 47;

  /** Lies above every version and below every derived offset. */
  private static final long SINGLE_RECORD_OFFSET = 1L << 31;

  private static final long UNCOMPARED_RETIREMENT_OFFSET = SINGLE_RECORD_OFFSET + 1;

  public static long toStartOffset(long idOffset) {
    return idOffset >>> 16;
  }

  public static long toConfirmationOffset(long idOffset) {
    return toStartOffset(idOffset) | CONFIRMATION_BIT;
  }

  public static boolean isConfirmationOffset(long idOffset) {
    return idOffset >= CONFIRMATION_BIT && idOffset < MIN_ID_OFFSET;
  }

  public CatalogHistory withEntry(long idOffset, long version) {
    return merge(new CatalogHistory(idOffset, Map.of(idOffset, version)));
  }

  /** Marks that only one worker may have recorded an acknowledged entry before {@code version}. */
  public CatalogHistory withSingleRecord(long version) {
    return withEntry(SINGLE_RECORD_OFFSET, version);
  }

  /** Returns the last version of {@link #withSingleRecord}, or 0. */
  public long findSingleRecordVersion() {
    return lastVersions.getOrDefault(SINGLE_RECORD_OFFSET, 0L);
  }

  /** Marks that a worker has retired which may know of entries that this history lacks. */
  public CatalogHistory withUncomparedRetirement(long version) {
    return withEntry(UNCOMPARED_RETIREMENT_OFFSET, version);
  }

  /** Returns whether no start has been confirmed since {@link #withUncomparedRetirement}. */
  public boolean hasUncomparedRetirement() {
    Long version = lastVersions.get(UNCOMPARED_RETIREMENT_OFFSET);
    return version != null
        && listConfirmedStarts().stream()
            .allMatch(offset -> lastVersions.getOrDefault(offset | CONFIRMATION_BIT, 0L) < version);
  }

  public CatalogHistory merge(CatalogHistory other) {
    Map<Long, Long> merged = new HashMap<>(lastVersions);
    other.lastVersions.forEach((idOffset, version) -> merged.merge(idOffset, version, Math::max));
    return new CatalogHistory(clusterId == NO_ID ? other.clusterId : clusterId, Map.copyOf(merged));
  }

  /** Returns the version of the last entry, or 0. */
  public long findLastVersion() {
    return lastVersions.values().stream().reduce(0L, Math::max);
  }

  /** Returns the start offsets of all processes that may have served this history. */
  public List<Long> listStarts() {
    return lastVersions.keySet().stream()
        .filter(offset -> offset >= toStartOffset(MIN_ID_OFFSET) && offset < CONFIRMATION_BIT)
        .toList();
  }

  /** Returns the start offsets of the processes that were confirmed. */
  public List<Long> listConfirmedStarts() {
    return lastVersions.keySet().stream()
        .filter(offset -> offset < CONFIRMATION_BIT)
        .filter(offset -> lastVersions.containsKey(offset | CONFIRMATION_BIT))
        .toList();
  }

  public boolean containsEntry(long entryId) {

    return lastVersions.entrySet().stream()
        .anyMatch(last -> entryId > last.getKey() && entryId - last.getKey() <= last.getValue());
  }

  public boolean containsAll(CatalogHistory other) {
    return other.lastVersions.entrySet().stream()
        .allMatch(last -> last.getValue() <= lastVersions.getOrDefault(last.getKey(), 0L));
  }
}
