package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** DuckDB's partial results of one query, as one Parquet file for each week. */
record WeeklyResults(Dataset dataset, SplitQuery query) {
  Path getFile(int week) {
    return dataset
        .getCacheFile(new Query(query.name(), query.partialSql()), "")
        .resolve("week-" + week + ".parquet");
  }

  /** Returns a statement that selects the results of the weeks before {@code endWeek}. */
  String selectResults(int endWeek) {
    List<Path> files = IntStream.range(0, endWeek).mapToObj(this::getFile).toList();
    for (Path file : files) {
      if (!Files.exists(file)) {
        throw new TrivetException(
            SqlState.UNDEFINED_FILE,
            file
                + " is missing; run every part of \"trivet benchmark prepare\", and copy their"
                + " cache directories into this one");
      }
    }
    return DuckDb.selectFiles(files);
  }
}
