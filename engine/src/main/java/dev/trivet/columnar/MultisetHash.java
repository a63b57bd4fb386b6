package dev.trivet.columnar;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Hashes of rows that ignore their order. The hashes of disjoint parts add up to the whole's. The
 * catalog stores the results.
 */
public final class MultisetHash {
  /**
   * How the rows of one input are hashed.
   *
   * @param columnIds by column index; a column keeps its id when others are added or dropped
   * @param fillHashes by column id, for a column that was added with a default: the {@link
   *     #hashFillValue hash} of the value that the existing rows received
   * @param absentIndexes the columns that the input lacks, whose values are defaults
   * @param isLegacy whether both sums are the one of catalog formats 5 and 6, which covers exact
   *     types, and omits absent columns and NULLs
   */
  public record Scheme(
      List<Integer> columnIds,
      Map<Integer, Long> fillHashes,
      Set<Integer> absentIndexes,
      boolean isLegacy) {
    public Scheme withAbsentIndexes(Collection<Integer> indexes) {
      return new Scheme(columnIds, fillHashes, Set.copyOf(indexes), isLegacy);
    }

    public boolean hasFillValue(int columnIndex) {
      return fillHashes.containsKey(columnIds.get(columnIndex));
    }
  }

  /**
   * Equality of either sum shows that two loads are the same.
   *
   * @param rowHash of the stored values. A column's fill value contributes nothing, so ADD COLUMN
   *     does not change it. Without a fill hash, that value is NULL.
   * @param inputHash of the values and NULLs that the input has, which no default affects
   */
  public record Sums(long rowHash, long inputHash) {
    public static final Sums ZERO = new Sums(0, 0);

    public Sums add(Sums other) {
      return new Sums(rowHash + other.rowHash, inputHash + other.inputHash);
    }
  }

  /** The fill hash of a volatile default, which gives each existing row another value. */
  public static final long VOLATILE_FILL_HASH = Long.MIN_VALUE;

  private final List<DataType> types;
  private final Scheme scheme;
  private long[] rowHashes = new long[0];
  private long[] inputHashes = new long[0];
  private Sums sums = Sums.ZERO;

  public MultisetHash(List<DataType> types, Scheme scheme) {
    this.types = types;
    this.scheme = scheme;
  }

  /** Returns the hash of the first value of {@code vector}, which must not be NULL. */
  public static long hashFillValue(DataType type, Vector vector) {
    return new ValueHasher(type).hashValue(vector, 0);
  }

  public void addRows(Batch batch) {
    int rowCount = batch.rowCount();
    if (rowHashes.length < rowCount) {
      rowHashes = new long[rowCount];
      inputHashes = new long[rowCount];
    }
    Arrays.fill(rowHashes, 0, rowCount, 1);
    Arrays.fill(inputHashes, 0, rowCount, 1);
    long fillSum = 0;
    for (int index = 0; index < types.size(); index++) {
      int columnId = scheme.columnIds().get(index);
      long columnSeed = KeyHasher.mix(columnId + 1L);
      boolean isAbsent = scheme.absentIndexes().contains(index);
      Long fillHash = scheme.fillHashes().get(columnId);
      if (scheme.isLegacy() && isAbsent) {
        continue;
      }
      // A column with a fill hash is newer than every legacy label.
      if (scheme.isLegacy() && fillHash == null) {
        addLegacyColumn(batch.getColumn(index), types.get(index), columnSeed, rowCount);
      } else {
        addColumn(batch.getColumn(index), types.get(index), columnSeed, isAbsent, rowCount);
        fillSum += fillHash == null ? 0 : KeyHasher.mix(columnSeed + fillHash);
      }
    }
    long rowHash = sumHashes(rowHashes, -fillSum, rowCount);
    long inputHash = scheme.isLegacy() ? rowHash : sumHashes(inputHashes, 0, rowCount);
    sums = sums.add(new Sums(rowHash, inputHash));
  }

  public Sums getSums() {
    return sums;
  }

  private void addColumn(
      Vector column, DataType type, long columnSeed, boolean isAbsent, int rowCount) {
    ValueHasher hasher = new ValueHasher(type);
    long inputMask = isAbsent ? 0 : -1;
    long nullHash = KeyHasher.mix(~columnSeed);
    for (int row = 0; row < rowCount; row++) {
      if (column.isNull(row)) {
        inputHashes[row] += nullHash & inputMask;
      } else {
        long hash = KeyHasher.mix(columnSeed + hasher.hashValue(column, row));
        rowHashes[row] += hash;
        inputHashes[row] += hash & inputMask;
      }
    }
  }

  private void addLegacyColumn(Vector column, DataType type, long columnSeed, int rowCount) {
    long typedSeed = KeyHasher.mix(columnSeed + type.toString().hashCode());
    for (int row = 0; row < rowCount; row++) {
      if (!column.isNull(row)) {
        rowHashes[row] += KeyHasher.mix(typedSeed + ValueHasher.getPhysicalHash(column, row));
      }
    }
  }

  private static long sumHashes(long[] hashes, long offset, int rowCount) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += KeyHasher.mix(hashes[row] + offset);
    }
    return sum;
  }
}
