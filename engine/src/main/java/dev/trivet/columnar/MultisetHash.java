package dev.trivet.columnar;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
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
   * @param absentIndexes the columns that the input lacks, whose values are defaults
   * @param isLegacy whether both sums are the one of catalog formats 5 and 6, which covers exact
   *     types, and omits absent columns and NULLs
   */
  public record Scheme(List<Integer> columnIds, Set<Integer> absentIndexes, boolean isLegacy) {
    public Scheme withAbsentIndexes(Collection<Integer> indexes) {
      return new Scheme(columnIds, Set.copyOf(indexes), isLegacy);
    }
  }

  /**
   * Equality of either sum shows that two loads are the same.
   *
   * @param rowHash of the stored values, to which a NULL contributes nothing
   * @param inputHash of the values and NULLs that the input has, which no default affects
   */
  public record Sums(long rowHash, long inputHash) {
    public static final Sums ZERO = new Sums(0, 0);

    public Sums add(Sums other) {
      return new Sums(rowHash + other.rowHash, inputHash + other.inputHash);
    }
  }

  private final List<DataType> types;
  private final Scheme scheme;
  private long[] rowHashes = new long[0];
  private long[] inputHashes = new long[0];
  private Sums sums = Sums.ZERO;

  public MultisetHash(List<DataType> types, Scheme scheme) {
    this.types = types;
    this.scheme = scheme;
  }

  public void addRows(Batch batch) {
    int rowCount = batch.rowCount();
    if (rowHashes.length < rowCount) {
      rowHashes = new long[rowCount];
      inputHashes = new long[rowCount];
    }
    Arrays.fill(rowHashes, 0, rowCount, 1);
    Arrays.fill(inputHashes, 0, rowCount, 1);
    for (int index = 0; index < types.size(); index++) {
      long columnSeed = KeyHasher.mix(scheme.columnIds().get(index) + 1L);
      boolean isAbsent = scheme.absentIndexes().contains(index);
      if (!scheme.isLegacy()) {
        addColumn(batch.getColumn(index), types.get(index), columnSeed, isAbsent, rowCount);
      } else if (!isAbsent) {
        addLegacyColumn(batch.getColumn(index), types.get(index), columnSeed, rowCount);
      }
    }
    long rowHash = sumHashes(rowHashes, rowCount);
    long inputHash = scheme.isLegacy() ? rowHash : sumHashes(inputHashes, rowCount);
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

  private static long sumHashes(long[] hashes, int rowCount) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += KeyHasher.mix(hashes[row]);
    }
    return sum;
  }
}
