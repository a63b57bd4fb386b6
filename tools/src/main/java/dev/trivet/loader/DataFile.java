package dev.trivet.loader;

import dev.trivet.columnar.BatchReader;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;

/** An input file in one format. Errors need not name the file: the caller adds its path. */
interface DataFile {
  Path path();

  FieldParsers parsers();

  /** Returns the names of the file's columns. A name may be blank. */
  List<String> readColumnNames() throws IOException;

  /**
   * Throws if the names from {@link #readColumnNames} may be data. Returns a notice if they are a
   * row of the file.
   *
   * @param isRepeated whether another file of the load has the names too
   */
  default Optional<String> confirmColumnNames(boolean isRepeated) throws IOException {
    return Optional.empty();
  }

  /** Returns the evidence for the type of each of {@code columns} that the file has, by name. */
  Map<String, TypeInference> inferTypes(List<ColumnLayout> columns) throws IOException;

  /**
   * Matches the file's columns with {@code tableColumns}, and cuts its rows into disjoint splits.
   *
   * @param filledIndexes the columns that the file may lack even if they are NOT NULL
   */
  List<Split> createSplits(List<ColumnLayout> tableColumns, Set<Integer> filledIndexes)
      throws IOException;

  /**
   * A part of a file that one thread reads. {@code opener} gives batches of the table's columns.
   * They are NULL in those whose indexes are in {@code absentColumns}.
   *
   * @param name precedes the split's error messages; for a file, its path
   * @param readerBytes the heap that the reader needs beside a few batches
   */
  record Split(
      String name,
      long sizeBytes,
      long readerBytes,
      List<Integer> absentColumns,
      Callable<BatchReader> opener) {}
}
