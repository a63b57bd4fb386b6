package dev.trivet.catalog;

import dev.trivet.columnar.MultisetHash;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each column of a table an id that no other column ever has. The checksums of labels depend
 * on them.
 *
 * @param leadingIds those of the columns that remained after the last drop
 * @param nextId that of the first column after them; the later ones are consecutive
 * @param fillHashes see {@link MultisetHash.Scheme#fillHashes}
 */
public record ColumnIds(List<Integer> leadingIds, int nextId, Map<Integer, Long> fillHashes) {
  /** Each id is the column's index. */
  public static final ColumnIds INITIAL = new ColumnIds(List.of(), 0, Map.of());

  public boolean hasDroppedColumn() {
    return nextId > 0;
  }

  public List<Integer> listIds(int columnCount) {
    return Stream.concat(
            leadingIds.stream(), IntStream.range(nextId, getUnusedId(columnCount)).boxed())
        .toList();
  }

  /** {@code columnCount} includes the dropped column. */
  public ColumnIds dropColumn(int columnIndex, int columnCount) {
    List<Integer> ids = new ArrayList<>(listIds(columnCount));
    Map<Integer, Long> remainingHashes = new HashMap<>(fillHashes);
    remainingHashes.remove(ids.remove(/* index */ columnIndex));
    return new ColumnIds(List.copyOf(ids), getUnusedId(columnCount), Map.copyOf(remainingHashes));
  }

  /** {@code columnCount} excludes the added column. */
  public ColumnIds addFilledColumn(int columnCount, long fillHash) {
    Map<Integer, Long> extendedHashes = new HashMap<>(fillHashes);
    extendedHashes.put(getUnusedId(columnCount), fillHash);
    return new ColumnIds(leadingIds, nextId, Map.copyOf(extendedHashes));
  }

  private int getUnusedId(int columnCount) {
    return nextId + columnCount - leadingIds.size();
  }
}
