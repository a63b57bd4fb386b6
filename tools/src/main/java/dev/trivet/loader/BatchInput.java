package dev.trivet.loader;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** Rows that a program produces in memory, with a value for each column of the table. */
record BatchInput(String table, List<DataType> columnTypes, List<Callable<BatchReader>> openers)
    implements LoadInput {
  @Override
  public int getFileCount() {
    return 0;
  }

  @Override
  public List<ColumnLayout> inferColumns() {
    throw new TrivetException(
        SqlState.UNDEFINED_TABLE,
        "relation \"%s\" does not exist, and batches have no column names".formatted(table));
  }

  @Override
  public List<Split> createSplits(List<ColumnLayout> columns, Set<Integer> defaultIndexes) {
    List<DataType> tableTypes = columns.stream().map(ColumnLayout::type).toList();
    if (!tableTypes.equals(columnTypes)) {
      throw new TrivetException(
          SqlState.DATATYPE_MISMATCH,
          "the batches have the types %s, but table %s has %s"
              .formatted(columnTypes, table, tableTypes));
    }
    return IntStream.range(0, openers.size())
        .mapToObj(
            index ->
                new Split("part " + index + " of " + table, 0, 0, List.of(), openers.get(index)))
        .toList();
  }
}
