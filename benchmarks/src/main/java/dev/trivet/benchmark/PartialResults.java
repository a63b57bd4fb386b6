package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** DuckDB's result of each partial query on each {@link WeekRange}, as files in a directory. */
public record PartialResults(SiltmarkWorkload workload, Path directory) {
  boolean hasResults(WeekRange range, List<Query> queries) {
    return queries.stream().allMatch(query -> Files.exists(getFile(query, range)));
  }

  /** Computes the missing results of {@code range}, whose files are {@code rangeDataset}. */
  void writeResults(WeekRange range, Dataset rangeDataset, List<Query> queries)
      throws IOException, SQLException {
    try (Connection duckDb = rangeDataset.openDuckDb()) {
      // DuckDB's own order takes 16 GB for a variant of q11, and the written one 3 GB.
      Jdbc.execute(duckDb, "SET disabled_optimizers = 'join_order'");
      QueryMerge.setVariables(duckDb);
      for (Query query : queries) {
        FileCache.createOnce(
            getFile(query, range),
            file -> QueryMerge.readMerge(query).writePartialResult(duckDb, file));
      }
    }
  }

  /** Returns the first week of the range that contains {@code week}. */
  int findRangeStart(int week) {
    return WeekRange.splitWorkload(workload).stream()
        .filter(range -> week < range.endWeek())
        .findFirst()
        .orElseThrow()
        .firstWeek();
  }

  /** Returns the files of {@code query} for the ranges that end at or before {@code endWeek}. */
  List<Path> listFiles(Query query, int endWeek) {
    List<Path> files =
        WeekRange.splitWorkload(workload).stream()
            .filter(range -> range.endWeek() <= endWeek)
            .map(range -> getFile(query, range))
            .toList();
    List<Path> missingFiles = files.stream().filter(Files::notExists).toList();
    if (!missingFiles.isEmpty()) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "%d of %d partial results are missing, such as %s; run \"trivet benchmark load-shard\" for every shard, and copy each machine's cache directory to this one"
              .formatted(missingFiles.size(), files.size(), missingFiles.getFirst()));
    }
    return files;
  }

  private Path getFile(Query query, WeekRange range) {
    String digest = FileCache.computeDigest(QueryMerge.readMerge(query).partialSql());
    return directory.resolve(query.name() + "-" + digest + "-" + range.getName() + ".parquet");
  }
}
