package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.backup.BackupMessages.RestoreRows;
import dev.trivet.storage.backup.BackupMessages.WriteSections;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupTest extends ModelFixture {
  private static final List<String> CATALOG_QUERIES =
      List.of(
          "SELECT nspname, relname, relkind, pg_get_userbyid(relowner), relacl::text, obj_description(c.oid, 'pg_class') FROM pg_class c"
              + " JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname IN ('s', 'public') ORDER BY 1, 2",
          "SELECT nspname, pg_get_userbyid(nspowner), nspacl::text FROM pg_namespace WHERE nspname NOT LIKE 'pg_temp%' ORDER BY 1",
          "SELECT rolname, rolcanlogin, pg_has_role(rolname, 'team', 'member') FROM pg_roles ORDER BY 1",
          "TABLE s.outer_view",
          "TABLE s.total",
          "SELECT * FROM s.renamed ORDER BY 1",
          "SHOW trivet.retention");

  @TempDir Path backupDirectory;
  @TempDir Path targetDirectory;

  @ParameterizedTest
  @CsvSource({"1, 5, 48000000", "2, 1, 6000000000"})
  void eachBackupRestoresTheModelIntoAnotherCluster(
      long seed, int targetWorkerCount, long memoryBytes) throws SQLException {
    SplittableRandom random = new SplittableRandom(seed + Long.getLong("seedOffset", 0));
    startCluster(InProcessOptions.ofWorkers(3).withMemoryBytes(memoryBytes));
    List<TableModel> models = new ArrayList<>();
    for (String distribution : List.of("BY (id)", seed == 1 ? "RANDOMLY" : "REPLICATED")) {
      models.add(new TableModel("t" + models.size(), random));
      executeSql(models.getLast().createTable(distribution));
    }
    try (InProcessCluster target =
            InProcessCluster.start(
                targetDirectory,
                InProcessOptions.ofWorkers(targetWorkerCount)
                    .withLaneCount(2)
                    .withMemoryBytes(memoryBytes));
        SqlClient restored = new SqlClient(target.connect())) {
      for (ClusterEvent event : shuffleEvents(random)) {
        for (int step = 0; step < 14; step++) {
          if (step == 10) {
            runEvent(event);
          }
          executeSql(models.get(step % 2).changeTable());
        }
        runCommand("backup", cluster);
        runCommand("restore", target);
        for (TableModel model : models) {
          restored.assertRows(
              model.createDigestQuery(model.getName()), model.computeDigest(model.getRows()));
        }
        // A co-located join finds a row only in its right bucket.
        restored.execute("CREATE TABLE ids AS SELECT id FROM t0 DISTRIBUTED BY (id)");
        restored.assertRows(
            "SELECT count(*) FROM t0 JOIN ids USING (id)",
            String.valueOf(models.getFirst().getRows().size()));
        restored.execute("DROP TABLE t0, t1, ids");
      }
    }
  }

  @Test
  void rolesGrantsViewsAndLabelsAreRestored() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    String load =
        "SET trivet.load_label = 'day 1'; INSERT INTO s.%s VALUES (1, 1.50, NULL), (2, NULL, 'b'); RESET trivet.load_label";
    executeSql(
        """
        CREATE USER ann PASSWORD 'secret'; CREATE ROLE team; CREATE ROLE owner; GRANT team TO ann;
        CREATE SCHEMA s AUTHORIZATION owner; GRANT USAGE ON SCHEMA s TO team;
        REVOKE CREATE ON SCHEMA public FROM PUBLIC; ALTER SYSTEM SET trivet.retention = '48h';
        CREATE TABLE empty (id int); CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id; SET ROLE owner;
        ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO team;
        CREATE TABLE s.t (id int, price numeric, name text); COMMENT ON TABLE s.t IS 'prices';
        CREATE VIEW s.inner_view AS TABLE s.t""");
    executeSql(load.formatted("t"));
    executeSql(
        """
        CREATE MATERIALIZED VIEW s.total AS SELECT sum(id) FROM s.inner_view;
        CREATE VIEW s.outer_view AS TABLE s.total; INSERT INTO s.t VALUES (3, 0, 'c');
        ALTER TABLE s.t RENAME TO renamed""");
    getClient().assertError(createCall("backup"), "42501", "superuser");
    getClient().assertError(createCall("restore"), "42501", "superuser");
    assertThat(backupDirectory).isEmptyDirectory();
    executeSql("RESET ROLE");
    runCommand("backup", cluster);

    try (InProcessCluster target =
            InProcessCluster.start(targetDirectory, InProcessOptions.ofWorkers(1));
        SqlClient restored = new SqlClient(target.connect())) {
      runCommand("restore", target, "--table", "S.Renamed");
      restored.assertRows(
          "SELECT tablename, tableowner FROM pg_tables WHERE schemaname IN ('s', 'public')",
          "renamed|trivet");
      restored.assertError(createCall("restore"), "42P07", "renamed");
      restored.execute("DROP SCHEMA s CASCADE");
      runCommand("restore", target);
      for (String query : CATALOG_QUERIES) {
        assertThat(restored.selectRows(query))
            .isNotEmpty()
            .isEqualTo(getClient().selectRows(query));
      }
      restored.execute(load.formatted("renamed"));
      restored.assertRows("SELECT count(*) FROM s.renamed", "3");
      restored.execute(
          "CALL trivet.withdraw_load('day 1'); SET ROLE owner; REFRESH MATERIALIZED VIEW s.total; CREATE TABLE s.later AS TABLE s.total");
      try (SqlClient ann =
          new SqlClient(
              DriverManager.getConnection(
                  target.getJdbcUrl().replaceFirst("user=.*", "user=ann&password=secret")))) {
        ann.assertRows("TABLE s.later", "3");
        ann.assertError("TABLE empty", "42501");
      }
    }
  }

  @Test
  void failuresNeitherHarmABackupNorRestoreWrongRows() throws Exception {
    startCluster(InProcessOptions.ofWorkers(4));
    disableRetention();
    getClient().assertError(createCall("restore"), "58P01", "no complete backup");
    getClient().assertError("CALL trivet.backup('relative')", "22023", "absolute path");
    getClient().assertError("CALL trivet.backup('s3://bucket')", "22023", "AWS_ACCESS_KEY_ID");
    TableModel model = new TableModel("t", new SplittableRandom(3));
    executeSql(
        model.createTable("BY (id)") + "; " + model.insertRows(5000) + "; " + model.deleteRows(50));
    String digest = model.computeDigest(model.getRows());

    runBeforeFirstRequest(
        WriteSections.class,
        () -> {
          new ResizeClient(cluster.getUrl()).runStatement("TRUNCATE t", List.of());
          cluster.killNode("worker-3");
        });
    executeSql(createCall("backup"));
    getClient().assertRows("SELECT count(*) FROM t", "0");
    executeSql(model.insertRows(5000));
    assertInterruptedBackupFails();

    executeSql("DROP TABLE t");
    runBeforeFirstRequest(RestoreRows.class, () -> cluster.killNode("worker-2"));
    executeSql(createCall("restore"));
    assertThat(cluster.isRunning("worker-2")).isFalse();
    getClient().assertRows(model.createDigestQuery("t"), digest);

    new Disk(backupDirectory).deleteDirectory("data");
    assertThat(countCopiedFiles()).isEqualTo(32);
    assertThat(countCopiedFiles()).isZero();
    executeSql("CREATE TABLE u AS SELECT 1 AS id");
    assertThat(countCopiedFiles()).isOne();
    executeSql("DROP TABLE t, u");
    assertDamageIsDetected();
  }

  /** All requests but the first fail. */
  private void assertInterruptedBackupFails() throws SQLException {
    AtomicInteger requestCount = new AtomicInteger();
    setInterceptor(
        request -> {
          if (request instanceof WriteSections && requestCount.incrementAndGet() > 1) {
            throw new TrivetException(SqlState.IO_ERROR, "injected");
          }
        });
    getClient().assertError(createCall("backup"), "58030", "injected");
  }

  private void assertDamageIsDetected() throws IOException, SQLException {
    for (Path file : List.of(findLastFile("data"), findLastFile("manifests"))) {
      byte[] original = Files.readAllBytes(file);
      for (int index : List.of(16, original.length - 1)) {
        byte[] damaged = original.clone();
        damaged[index] ^= 1;
        Files.write(file, damaged);
        getClient().assertError(createCall("restore"), "XX001", file.toString());
      }
      Files.write(file, original);
    }
    Files.delete(findLastFile("data"));
    getClient().assertError(createCall("restore"), "58P01");
    getClient().assertRows("SELECT * FROM system.tables");
  }

  private Path findLastFile(String directoryName) throws IOException {
    try (Stream<Path> paths = Files.walk(backupDirectory.resolve(directoryName))) {
      return paths.filter(Files::isRegularFile).max(Comparator.naturalOrder()).orElseThrow();
    }
  }

  private int countCopiedFiles() {
    return Integer.parseInt(selectValue(createCall("backup")).split("\\|", -1)[1]);
  }

  /** No request of {@code type} proceeds before {@code action} has ended. */
  private void runBeforeFirstRequest(Class<?> type, Runnable action) {
    FutureTask<Boolean> task = new FutureTask<>(action, true);
    setInterceptor(
        request -> {
          if (type.isInstance(request)) {
            task.run();
            Futures.await(task);
          }
        });
  }

  private void setInterceptor(Consumer<Object> interceptor) {
    cluster.getWorkerIds().stream()
        .filter(cluster::isRunning)
        .forEach(
            nodeId -> cluster.getNode(nodeId).getTransport().setRequestInterceptor(interceptor));
  }

  private String createCall(String procedure) {
    return "CALL trivet.%s('%s')".formatted(procedure, backupDirectory);
  }

  private void runCommand(String name, InProcessCluster nodes, String... options) {
    StringWriter output = new StringWriter();
    String[] arguments =
        Stream.concat(
                Stream.of(name, "--url", nodes.getUrl(), backupDirectory.toString()),
                Stream.of(options))
            .toArray(String[]::new);
    int status =
        TrivetCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments);
    assertThat(status).as(output.toString()).isZero();
  }
}
