package dev.trivet.storage.table;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The deleted rows of one load. A <em>deletion load</em> stores words of its sections' bitmaps as
 * rows of {@link #LAYOUT}, so it is replicated, verified, repaired and split like any other load.
 *
 * @param loadIds the deletion loads that have words of this load; no two of them mark the same row
 * @param isInverted whether a scan reads only the marked rows; never in the catalog
 */
public record Deletions(long rowCount, List<Long> loadIds, boolean isInverted) {
  public static final Deletions NONE = new Deletions(0, List.of());

  public static final int SECTION_KEY_COLUMN = 0;
  public static final int LOAD_ID_COLUMN = 1;
  public static final int WORD_INDEX_COLUMN = 2;
  public static final int ROW_BITS_COLUMN = 3;

  /** An address in which {@code row_bits} has {@code row_count} bits set. */
  public static final TableLayout LAYOUT =
      new TableLayout(
          List.of(
              HiddenColumn.SECTION_KEY.getLayout(),
              HiddenColumn.LOAD_ID.getLayout(),
              HiddenColumn.WORD_INDEX.getLayout(),
              HiddenColumn.ROW_BITS.getLayout(),
              new TableLayout.ColumnLayout("row_count", DataType.BIGINT, true)),
          TableLayout.Distribution.HASH,
          List.of(SECTION_KEY_COLUMN),
          WORD_INDEX_COLUMN);

  private static final Map<Integer, long[]> SECTION_KEYS = new ConcurrentHashMap<>();

  public Deletions(long rowCount, List<Long> loadIds) {
    this(rowCount, loadIds, false);
  }

  /** Returns these deletions after the deletion loads {@code sourceIds} became {@code mergedId}. */
  public Deletions replaceLoads(Set<Long> sourceIds, long mergedId) {
    return new Deletions(
        rowCount,
        loadIds.stream().map(id -> sourceIds.contains(id) ? mergedId : id).distinct().toList());
  }

  /** Returns the lowest positive key that hashes to {@code bucket}. Stored data depends on it. */
  public static long getSectionKey(int bucket, int bucketCount) {
    return SECTION_KEYS.computeIfAbsent(bucketCount, Deletions::computeSectionKeys)[bucket];
  }

  public static int findBucket(long sectionKey, int bucketCount) {
    Batch row = new Batch(1, new LongVector(new long[] {sectionKey}, null));
    KeyHasher hasher = new KeyHasher(List.of(DataType.BIGINT), new int[] {0});
    return KeyHasher.getBucket(hasher.hash(row)[0], bucketCount);
  }

  private static long[] computeSectionKeys(int bucketCount) {
    long[] keys = new long[bucketCount];
    int missingCount = bucketCount;
    for (long key = 1; missingCount > 0; key++) {
      int bucket = findBucket(key, bucketCount);
      if (keys[bucket] == 0) {
        keys[bucket] = key;
        missingCount--;
      }
    }
    return keys;
  }
}
