package dev.trivet.loader;

import dev.trivet.loader.DataFile.Split;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The rows of one load. */
interface LoadInput {
  int getFileCount();

  /** Returns the columns of a table that the load creates. */
  List<ColumnLayout> inferColumns();

  /** Cuts the rows into disjoint splits, which may lack the columns at {@code defaultIndexes}. */
  List<Split> createSplits(List<ColumnLayout> columns, Set<Integer> defaultIndexes);

  /** Calls {@code reading}, and throws if the input has changed meanwhile. */
  default <T> T readUnchanged(Supplier<T> reading) {
    return reading.get();
  }

  /** Throws if the splits, once all are read, leave the meaning of a value open. */
  default void checkUnambiguous() {}
}
