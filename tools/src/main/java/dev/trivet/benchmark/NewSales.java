package dev.trivet.benchmark;

import static java.util.stream.Collectors.joining;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.LoadRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The loads that arrive during a run: recent baskets and their sales, under new basket ids. */
record NewSales(SiltmarkWorkload workload, Dataset dataset) {
  /** 30 GB an hour at a full size of 30 TB, in four loads an hour. */
  private static final int SLICE_COUNT = 4000;

  /** Baskets come first: without their sales they change no answer, so a load is one step. */
  private static final List<String> TABLES = List.of("baskets", "sales");

  void generate(int loadIndex) throws IOException, SQLException {
    for (String table : TABLES) {
      FileCache.createOnce(
          getFile(table, loadIndex),
          partial -> {
            try (Connection duckDb = DuckDb.open(dataset.directory().resolve("spill-new-sales"))) {
              Jdbc.execute(duckDb, "RESET integer_division");
              workload.defineViews(duckDb, SLICE_COUNT - 1 - loadIndex, SLICE_COUNT);
              Jdbc.execute(
                  duckDb,
                  "CREATE VIEW new_rows AS SELECT * REPLACE (2 * basket_count() - basket_id AS"
                      + " basket_id) FROM "
                      + table);
              DuckDb.writeParquet(duckDb, "new_rows", partial);
            }
          });
    }
  }

  void load(String url, int loadIndex) {
    TABLES.forEach(
        table -> FileLoader.load(LoadRequest.of(url, table, List.of(getFile(table, loadIndex)))));
  }

  /** Returns the reference answer for the snapshot that holds the first {@code loadCount} loads. */
  Answer getReferenceAnswer(Query query, int loadCount) throws IOException, SQLException {
    StringBuilder sql = new StringBuilder();
    for (String table : loadCount == 0 ? List.<String>of() : TABLES) {
      String files =
          Stream.concat(
                  Stream.of(dataset.directory().resolve(table).resolve("*.parquet")),
                  IntStream.range(0, loadCount).mapToObj(index -> getFile(table, index)))
              .map(Jdbc::quoteLiteral)
              .collect(joining(", "));
      sql.append("CREATE OR REPLACE VIEW %s AS FROM read_parquet([%s]);".formatted(table, files));
    }
    return dataset.getReferenceAnswer(new Query(query.name(), sql + query.sql()));
  }

  private Path getFile(String table, int loadIndex) {
    return dataset.directory().resolve("new-sales").resolve(table + "-" + loadIndex + ".parquet");
  }
}
