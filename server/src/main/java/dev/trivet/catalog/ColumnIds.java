package dev.trivet.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each column of a table an id that no other column ever has. The checksums of labels depend
 * on them.
 *
 * @param leadingIds those of the columns that remained after the last drop
 * @param nextId that of the first column after them; the later ones are consecutive
 */
public record ColumnIds(List<Integer> leadingIds, int nextId) {
  /** Each id is the column's index. */
  public static final ColumnIds INITIAL = new ColumnIds(List.of(), 0);

  public List<Integer> listIds(int columnCount) {
    return Stream.concat(
            leadingIds.stream(), IntStream.range(nextId, getUnusedId(columnCount)).boxed())
        .toList();
  }

  /** {@code columnCount} includes the dropped column. */
  public ColumnIds dropColumn(int columnIndex, int columnCount) {
    List<Integer> ids = new ArrayList<>(listIds(columnCount));
    ids.remove(/* index */ columnIndex);
    return new ColumnIds(List.copyOf(ids), getUnusedId(columnCount));
  }

  private int getUnusedId(int columnCount) {
    return nextId + columnCount - leadingIds.size();
  }
}
