package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.pgwire.Programs;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.ConfirmLoad;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ExportTest extends ExportFixture {
  private static final int ROW_COUNT = 120_000;
  private static final String CREATE_NUMBERS =
      "CREATE TABLE numbers AS SELECT id FROM generate_series(1, %d) id".formatted(ROW_COUNT);

  /** The values have the form in which DuckDB prints them. */
  private static final List<TypedColumn> COLUMNS =
      List.of(
          new TypedColumn("boolean", "BOOLEAN", "true", "false"),
          new TypedColumn("smallint", "SMALLINT", "-32768", "32767"),
          new TypedColumn("integer", "INTEGER", "-2147483648", "2147483647"),
          new TypedColumn("bigint", "BIGINT", "-9223372036854775808", "9223372036854775807"),
          new TypedColumn("numeric(9,2)", "DECIMAL(9,2)", "-9999999.99", "0.01"),
          new TypedColumn("numeric(18,3)", "DECIMAL(18,3)", "-999999999999999.999", "1.234"),
          new TypedColumn("numeric(19,0)", "DECIMAL(19,0)", "-1", "9".repeat(19)),
          new TypedColumn("numeric(38,1)", "DECIMAL(38,1)", "-" + "9".repeat(37) + ".9", "0.0"),
          new TypedColumn("numeric", "DOUBLE", "-0.125", "1024.5"),
          new TypedColumn("real", "FLOAT", "-0.1", "inf"),
          new TypedColumn("double precision", "DOUBLE", "nan", "1e-300"),
          new TypedColumn("char(3)", "VARCHAR", "a", "abc"),
          new TypedColumn("varchar(5)", "VARCHAR", "", " a "),
          new TypedColumn("text", "VARCHAR", "Tromsø 😀", "a\nb"),
          new TypedColumn("date", "DATE", "0001-01-01", "9999-12-31"),
          new TypedColumn("time", "TIME", "00:00:00", "23:59:59.999999"),
          new TypedColumn(
              "timestamp", "TIMESTAMP", "1500-01-02 03:04:05.000006", "2300-01-01 00:00:00"),
          new TypedColumn(
              "timestamptz",
              "TIMESTAMP WITH TIME ZONE",
              "1969-12-31 23:59:59.999999+00",
              "2024-06-01 12:00:00+00"),
          new TypedColumn(
              "interval", "VARCHAR", "-00:00:00.000001", "1 year 2 mons -3 days +04:05:06.7"),
          new TypedColumn(
              "uuid",
              "UUID",
              "00112233-4455-6677-8899-aabbccddeeff",
              "ffffffff-0000-0000-0000-000000000001"));

  private record TypedColumn(String type, String duckDbType, String first, String second) {}

  @Test
  void everyTypeIsReadByDuckDbAndLoadedBack() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withLaneCount(2));
    createTypedTable();
    for (String query :
        List.of(
            "TABLE typed",
            "SELECT * FROM typed WHERE id <= 3",
            "SELECT * FROM typed WHERE id < 0")) {
      Path destination = outputDirectory.resolve(query);
      runCommand(0, "export", "--query", query, destination);
      executeSql("CREATE TABLE loaded AS SELECT * FROM typed WHERE false");
      runCommand(0, "load", "loaded", destination);
      getClient()
          .assertRows(
              "((%1$s) EXCEPT ALL TABLE loaded) UNION ALL (TABLE loaded EXCEPT ALL (%1$s))"
                  .formatted(query));
      executeSql("DROP TABLE loaded");
    }
    assertComplete(
        locateDirectory("all"), selectValue(createCall(locateDirectory("all"), "TABLE typed")));
    try (SqlClient duckDb = new SqlClient(DriverManager.getConnection("jdbc:duckdb:"))) {
      duckDb.execute("SET TimeZone = 'UTC'");
      for (TypedColumn column : COLUMNS) {
        String prefix = ROW_COUNT / 3 + "|" + column.duckDbType + "|";
        duckDb.assertRows(
            "SELECT id %% 3, count(*), typeof(\"%1$s\"), \"%1$s\"::varchar FROM '%2$s/all/*.parquet' GROUP BY ALL ORDER BY 1"
                .formatted(column.type, outputDirectory),
            "0|" + prefix + "null",
            "1|" + prefix + column.first,
            "2|" + prefix + column.second);
      }
    }
  }

  @Test
  void refusesAnArrayColumn() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    getClient()
        .assertError(
            createCall(locateDirectory("arrays"), "SELECT ARRAY[1] AS ids"),
            "0A000",
            "\"ids\" of type integer[]");
  }

  @Test
  void commandEvaluatesItsQueryInTheTimeZoneOfItsRole() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    executeSql("ALTER ROLE CURRENT_USER SET TimeZone = 'Asia/Tokyo'");
    Path destination = outputDirectory.resolve("days");
    runCommand(
        0,
        "export",
        "--query",
        "SELECT '2024-01-31 20:00Z'::timestamptz::date AS day",
        destination);
    runCommand(0, "load", "--create", "days", destination);
    getClient().assertRows("TABLE days", "2024-02-01");
  }

  /** The commit of the INSERT keeps the statement running after the files are complete. */
  @Test
  void cancellationAfterTheLastStepIsNoDefiniteError() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    executeSql("CREATE TABLE export_log (id int)");
    StoreLocation location = locateDirectory("late");
    CompletableFuture<Void> hasEnded = new CompletableFuture<>();
    try (Statement statement = getClient().connection().createStatement()) {
      FutureTask<Boolean> cancellation =
          new FutureTask<>(
              () -> {
                statement.cancel();
                return true;
              });
      cluster
          .getNode("worker-0")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof ConfirmLoad
                    && location.openStore().findSize("_SUCCESS").isPresent()) {
                  cancellation.run();
                  hasEnded.join();
                }
              });
      SqlClient.assertFailure(
          () ->
              statement.execute(
                  "INSERT INTO export_log VALUES (1); " + createCall(location, "SELECT 1")),
          "08007");
    } finally {
      hasEnded.complete(null);
    }
    assertComplete(location, "1|1");
  }

  /** Bug 3461. The commit of the INSERT fails after the files are complete. */
  @Test
  void failureAfterAnExportOrBackupIsNoDefiniteError() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    StoreLocation export = locateDirectory("export");
    StoreLocation backup = locateDirectory("backup");
    String insert = "INSERT INTO export_log VALUES (1); ";

    failCommitAfterObject(export, "_SUCCESS");
    getClient().assertError(insert + createCall(export, "SELECT 1"), "08007", "_SUCCESS");
    assertComplete(export, "1|1");

    failCommitAfterObject(backup, "manifests");
    getClient().assertError(insert + "CALL trivet.backup('" + backup + "')", "08007", "manifest");
    assertThat(backup.openStore().listObjects("manifests")).hasSize(1);
  }

  @Test
  void errorOfTheStatementAfterAnExportKeepsItsSqlState() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    getClient()
        .assertError(createCall(locateDirectory("next"), "SELECT 1") + "; TABLE missing", "42P01");
  }

  /** Creates export_log, and drops it during the next commit that follows object {@code name}. */
  private void failCommitAfterObject(StoreLocation location, String name) throws SQLException {
    executeSql("CREATE TABLE export_log (id int)");
    FutureTask<Boolean> drop =
        new FutureTask<>(
            () -> {
              try (SqlClient other = new SqlClient(cluster.connect())) {
                other.execute("DROP TABLE export_log");
                return true;
              }
            });
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof ConfirmLoad
                  && Files.exists(Path.of(location.toString(), name))) {
                drop.run();
                boolean _ = Futures.await(drop);
              }
            });
  }

  @Test
  @Tag("external")
  void everyTypeIsReadByPyarrow() throws Exception {
    startCluster(InProcessOptions.ofWorkers(2));
    createTypedTable();
    executeSql(createCall(locateDirectory("all"), "TABLE typed"));
    Programs.runProgram(
        new ProcessBuilder(
            System.getenv().getOrDefault("TRIVET_TEST_PYTHON", "python3"),
            "src/test/python/check_export.py",
            locateDirectory("all").path(),
            String.valueOf(ROW_COUNT)));
  }

  @Test
  void exportsFollowTheModelThroughChangesAndClusterEvents() throws SQLException {
    SplittableRandom random = new SplittableRandom(1 + Long.getLong("seedOffset", 0));
    startCluster(InProcessOptions.ofWorkers(3).withMemoryBytes(48_000_000));
    TableModel model = new TableModel("t", random);
    executeSql(model.createTable("BY (id)") + "; " + model.insertRows(5000));
    executeSql("CREATE TABLE copies AS SELECT copy_id FROM generate_series(1, 60) copy_id");
    for (ClusterEvent event : shuffleEvents(random)) {
      for (int step = 0; step < 6; step++) {
        executeSql(model.changeTable());
      }
      executeSql(model.insertRows(2000));
      runEvent(event);
      StoreLocation location = locateDirectory(event.name());
      assertThat(selectValue(createCall(location, "SELECT * FROM t CROSS JOIN copies")))
          .startsWith(60 * model.getRows().size() + "|");
      assertThat(
              selectInDuckDb(
                  model.createDigestQuery("'%s/*.parquet' GROUP BY copy_id".formatted(location))))
          .hasSize(60)
          .containsOnly(model.computeDigest(model.getRows()));
    }
  }

  @Test
  void orderLimitAndWideRowsSurviveTheSplitIntoFiles() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withMemoryBytes(48_000_000));
    executeSql(CREATE_NUMBERS);
    executeSql(createCall(locateDirectory("ordered"), "SELECT id FROM numbers ORDER BY -id"));
    assertThat(
            selectInDuckDb(
                "SELECT count(*) FROM '%s/*.parquet' WHERE id + file_row_number = %d"
                    .formatted(locateDirectory("ordered"), ROW_COUNT)))
        .containsExactly(String.valueOf(ROW_COUNT));
    assertThat(
            selectValue(
                createCall(locateDirectory("limited"), "TABLE numbers LIMIT 110000 OFFSET 15000")))
        .startsWith("105000|1|");
    StoreLocation wide = locateDirectory("wide");
    String counts =
        selectValue(createCall(wide, "SELECT id, repeat(md5(id::text), 40) AS note FROM numbers"));
    assertThat(parseCount(counts, FILE_COUNT_INDEX)).isGreaterThan(2);
    assertComplete(wide, counts);
    assertThat(
            selectInDuckDb(
                "SELECT count(*), count(DISTINCT id) FROM '%s/*.parquet' WHERE note = repeat(md5(id::text), 40)"
                    .formatted(wide)))
        .containsExactly(ROW_COUNT + "|" + ROW_COUNT);
  }

  @Test
  void duckDbFindsNanRowsByAFilter() throws SQLException, IOException {
    startCluster(InProcessOptions.ofWorkers(1));
    StoreLocation location = locateDirectory("out");
    executeSql(
        "CREATE TABLE t AS SELECT id, v AS d, v::real AS r FROM (SELECT id, CASE id WHEN 500 THEN 'NaN' ELSE id::float8 END v FROM generate_series(1, 1000) id) s");
    String counts = selectValue(createCall(location, "TABLE t"));
    assertThat(
            Stream.of(listFiles(location))
                .filter(file -> file.getName().startsWith("part-"))
                .mapToLong(File::length)
                .sum())
        .isEqualTo(parseCount(counts, SIZE_INDEX));
    for (String filter : List.of("d > 5000", "r > 5000", "d = 'NaN'")) {
      assertThat(
              selectInDuckDb("SELECT id FROM '%s/*.parquet' WHERE %s".formatted(location, filter)))
          .containsExactly("500");
    }
    assertThat(sumNanCounts(location, 1)).isOne();
    assertThat(sumNanCounts(location, 2)).isOne();
    runCommand(0, "load", "t", location);
    getClient().assertRows("SELECT count(*) FROM t WHERE d = 'NaN'", "2");
  }

  private static long sumNanCounts(StoreLocation location, int columnIndex) throws IOException {
    long nanCount = 0;
    for (File file : listFiles(location)) {
      if (file.getName().startsWith("part-")) {
        try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(file.toPath()))) {
          for (RowGroup group : reader.getFileMetaData().rowGroups()) {
            Long count = group.columns().get(columnIndex).metaData().statistics().nanCount();
            nanCount += assertThat(count).as("nan_count").isNotNull().actual();
          }
        }
      }
    }
    return nanCount;
  }

  @Test
  void workerThatDiesAfterItsUploadLeavesOneCopyOfTheFirstSnapshot() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(3));
    executeSql(CREATE_NUMBERS);
    StoreLocation location = locateDirectory("out");
    List<String> visibleNames = new CopyOnWriteArrayList<>();
    Set<Long> attemptIds =
        failAfterFirstUpload(
            "worker-1",
            SqlState.CONNECTION_FAILURE,
            () -> {
              visibleNames.addAll(location.openStore().listObjects(""));
              new ResizeClient(cluster.getUrl())
                  .runStatement("DELETE FROM numbers WHERE id % 2 = 0", List.of());
              Thread.ofPlatform().start(() -> cluster.killNode("worker-1"));
              InProcessCluster.waitUntil("worker-1 is down", () -> !cluster.isRunning("worker-1"));
            });
    String counts = selectValue(createCall(location, "TABLE numbers"));
    assertThat(attemptIds).hasSizeGreaterThan(1);
    assertThat(visibleNames).singleElement().asString().startsWith("_INCOMPLETE-");
    assertComplete(location, counts);
    assertThat(
            selectInDuckDb(
                "SELECT count(*), count(DISTINCT id) FROM '%s/*.parquet'".formatted(location)))
        .containsExactly(ROW_COUNT + "|" + ROW_COUNT);
    getClient().assertRows("SELECT count(*) FROM numbers", String.valueOf(ROW_COUNT / 2));
  }

  @Test
  void failedOrCanceledExportLeavesItsDestinationEmpty() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(CREATE_NUMBERS);
    StoreLocation location = locateDirectory("out");
    String call = createCall(location, "TABLE numbers");
    getClient().assertError(createCall(location, "SELECT 1 / (id - 777) FROM numbers"), "22012");
    getClient()
        .assertError(
            createCall(location, "SELECT id, 1e-39::numeric + id AS tiny FROM numbers"),
            "22003",
            "\"tiny\"");
    getClient()
        .assertError(createCall(location, "SELECT time '24:00' AS late"), "22008", "\"late\"");
    var _ = failAfterFirstUpload("worker-0", SqlState.SYSTEM_ERROR, () -> {});
    getClient().assertError(call, "58000", "injected");
    waitUntilEmpty(location);

    // A directory has the name of one worker's file, so only the other one is published.
    interceptUploads(
        (nodeId, request) -> {
          if (nodeId.equals("worker-0")) {
            String name = request.target().formatFileName(request.task(), 0, 0);
            assertThat(new File(location.path(), name).mkdir()).isTrue();
          }
        });
    getClient().assertError(call, "58030", "Is a directory");
    waitUntilEmpty(location);

    try (Statement statement = getClient().connection().createStatement()) {
      CompletableFuture<Void> hasEnded = new CompletableFuture<>();
      var _ =
          failAfterFirstUpload(
              "worker-0",
              SqlState.SYSTEM_ERROR,
              () -> {
                FutureTask<Boolean> cancellation =
                    new FutureTask<>(
                        () -> {
                          statement.cancel();
                          return true;
                        });
                cancellation.run();
                Futures.await(hasEnded);
              });
      SqlClient.assertFailure(() -> statement.execute(call), "57014");
      hasEnded.complete(null);
    }
    waitUntilEmpty(location);
    assertComplete(location, selectValue(call));
  }

  @Test
  void refusedExportWritesNothing() throws SQLException, IOException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(CREATE_NUMBERS + "; CREATE ROLE ann; GRANT SELECT ON numbers TO ann; SET ROLE ann");
    StoreLocation location = locateDirectory("out");
    getClient().assertError(createCall(location, "TABLE numbers"), "42501");
    executeSql("RESET ROLE");
    getClient().assertError(createCall(location, "DELETE FROM numbers"), "22023");
    getClient().assertError(createCall(location, "TABLE numbers; DROP TABLE numbers"), "22023");
    getClient().assertError(createCall(location, "SELECT id, id FROM numbers"), "42701");
    getClient().assertError(createCall(location, "TABLE absent"), "42P01");
    getClient()
        .assertError(createCall(new StoreLocation("out", Map.of()), "TABLE numbers"), "22023");
    assertThat(outputDirectory).isEmptyDirectory();

    Path file = Files.writeString(outputDirectory.resolve("a.csv"), "id\n1\n");
    getClient().assertError(createCall(locateDirectory(""), "TABLE numbers"), "58P02", "a.csv");
    Path marker = Files.createFile(outputDirectory.resolve("_INCOMPLETE-1"));
    getClient()
        .assertError(createCall(locateDirectory(""), "TABLE numbers"), "58P02", "interrupted");
    assertThat(runCommand(1, "load", "numbers", outputDirectory)).contains("interrupted export");
    assertThat(listFiles(locateDirectory("")))
        .containsExactlyInAnyOrder(file.toFile(), marker.toFile());

    interceptUploads(
        (_, request) -> location.openStore().deleteObject(request.target().markerName()));
    getClient()
        .assertError(createCall(location, "TABLE numbers"), "58P01", "must share the directory");
  }

  private void createTypedTable() throws SQLException {
    StringBuilder sql = new StringBuilder("CREATE TABLE typed AS SELECT id");
    for (TypedColumn column : COLUMNS) {
      sql.append(
          ", (CASE id %% 3 WHEN 1 THEN '%s' WHEN 2 THEN '%s' END)::%3$s AS \"%3$s\""
              .formatted(column.first, column.second, column.type));
    }
    executeSql(CREATE_NUMBERS + "; " + sql + " FROM numbers");
  }

  private static void waitUntilEmpty(StoreLocation location) {
    InProcessCluster.waitUntil(location + " is empty", () -> listFiles(location).length == 0);
  }

  private static File[] listFiles(StoreLocation location) {
    return Objects.requireNonNull(new File(location.path()).listFiles());
  }
}
