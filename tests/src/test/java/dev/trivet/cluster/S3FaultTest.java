package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.export.ExportTarget;
import dev.trivet.io.Futures;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.io.external.ObjectUpload;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3FaultTest extends ExportFixture {
  private FakeS3Server server;
  private StoreLocation location;

  @BeforeEach
  void startServer() throws IOException {
    server = new FakeS3Server();
    location = server.locatePrefix(" a");
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listingKeepsTheWhitespaceOfKeys(boolean encodesKeys) {
    server.setEncodesKeys(encodesKeys);
    List<String> names = List.of(" ", "%41+", "b", "b\t", "b ");
    names.forEach(name -> server.getObjects().put(" a/" + name, new byte[1]));
    assertThat(location.openStore().listObjects("")).isEqualTo(names);
  }

  @ParameterizedTest
  @CsvSource({
    "503, SlowDown, 5",
    "500, InternalError, 1",
    "400, RequestTimeout, 1",
    "409, OperationAborted, 1",
    "429, None, 1"
  })
  void transientErrorIsRepeated(int status, String code, int errorCount) {
    AtomicInteger requestCount = new AtomicInteger();
    server.setInterceptor(
        request -> requestCount.incrementAndGet() <= errorCount && request.sendError(status, code));
    location.openStore().writeObject("b", 0, InputStream.nullInputStream());
    assertThat(server.getObjects()).containsOnlyKeys(" a/b");
  }

  @Test
  void permanentErrorIsNotRepeated() {
    AtomicInteger requestCount = new AtomicInteger();
    server.setInterceptor(
        request -> requestCount.incrementAndGet() > 0 && request.sendError(403, "AccessDenied"));
    assertFails(SqlState.IO_ERROR, "AccessDenied", () -> location.openStore().deleteObject("b"));
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void truncatedBodyIsReadAgain() {
    server.getObjects().put(" a/b", new byte[] {1, 2, 3, 4});
    AtomicBoolean hasFailed = new AtomicBoolean();
    server.setInterceptor(
        request -> {
          if (hasFailed.getAndSet(true)) {
            return false;
          }
          request.exchange().sendResponseHeaders(206, 4);
          request.exchange().getResponseBody().write(new byte[] {1, 2});
          request.exchange().getResponseBody().flush();
          throw new IOException("closes the connection");
        });
    assertThat(location.openStore().readRange("b", 0, 4)).containsExactly(1, 2, 3, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedCompletionIsRepeated(boolean takesEffect) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    server.setInterceptor(
        request ->
            request.isCompletion()
                && !hasFailed.getAndSet(true)
                && (!takesEffect || server.completeUpload(request))
                && request.sendError(200, "InternalError"));
    ObjectStore store = location.openStore();
    store.publishUpload(store.beginUpload("b").finishUpload());
    assertThat(server.getObjects()).containsOnlyKeys(" a/b");
  }

  @Test
  void exportReadsOnePageOfAnOccupiedPrefix() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    for (int index = 0; index < 5 * FakeS3Server.PAGE_KEY_COUNT; index++) {
      server.getObjects().put(" a/" + index, new byte[1]);
    }
    assertThat(location.openStore().listObjects("")).hasSameSizeAs(server.getObjects().keySet());
    AtomicInteger requestCount = new AtomicInteger();
    server.setInterceptor(_ -> requestCount.incrementAndGet() < 0);
    getClient().assertError(createCall(location, "SELECT 1"), "58P02");
    assertThat(requestCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"POST, part-", "PUT, _SUCCESS"})
  void exportThatIsCanceledWhileItPublishesLeavesNoFile(String method, String name)
      throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    cancelExport(method, name, "57014");
    InProcessCluster.waitUntil("the prefix is empty", () -> server.getObjects().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"POST, _SUCCESS", "DELETE, _INCOMPLETE"})
  void exportThatIsCanceledAfterItsCommitPointIsComplete(String method, String name)
      throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    cancelExport(method, name, "08007");
    InProcessCluster.waitUntil(
        "the marker is deleted",
        () -> server.getObjects().keySet().stream().noneMatch(key -> key.contains("_INCOMPLETE")));
    assertComplete(location, "1|1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusedSuccessFileLeavesAllFilesOrNone(boolean takesEffect) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    server.setInterceptor(
        request ->
            request.isCompletion()
                && request.key().endsWith("_SUCCESS")
                && (!takesEffect || server.completeUpload(request))
                && request.sendError(403, "AccessDenied"));
    getClient().assertError(createCall(location, "SELECT 1"), takesEffect ? "08007" : "58030");
    if (takesEffect) {
      assertComplete(location, "1|1");
    } else {
      assertThat(server.getObjects()).isEmpty();
    }
  }

  /** Bug 3281. A proxy that repeats a completion whose response is lost gets this error. */
  @Test
  void lostResponseToTheSuccessFileGivesNoDefiniteError() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    server.setInterceptor(
        request ->
            request.isCompletion()
                && request.key().endsWith("_SUCCESS")
                && server.completeUpload(request)
                && request.sendError(404, "NoSuchUpload"));
    getClient().assertError(createCall(location, "SELECT 1"), "08007");
    assertComplete(location, "1|1");
  }

  /** Bug 3541. */
  @ParameterizedTest
  @ValueSource(strings = {"part-", "_SUCCESS"})
  void exportSucceedsIfTheResponseToACompletionIsLost(String name) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    AtomicInteger lostResponseCount = new AtomicInteger();
    server.setInterceptor(
        request -> {
          if (request.isCompletion()
              && request.key().contains(name)
              && server.completeUpload(request)) {
            lostResponseCount.incrementAndGet();
            throw new IOException("closes the connection");
          }
          return false;
        });
    assertComplete(location, selectValue(createCall(location, "SELECT 1")));
    assertThat(lostResponseCount).hasValue(1);
  }

  /** Bug 3580, and bug 3541 after a redirect. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void uploadFollowsATemporaryRedirect(boolean losesResponse) {
    List<Boolean> hasSignature = new CopyOnWriteArrayList<>();
    server.setInterceptor(
        request -> {
          if (!request.query().containsKey("moved")) {
            return request.query().keySet().stream().anyMatch(name -> name.startsWith("upload"))
                && request.sendRedirect(307, request.exchange().getRequestURI() + "&moved=1");
          }
          hasSignature.add(request.exchange().getRequestHeaders().containsKey("Authorization"));
          if (losesResponse && request.isCompletion() && server.completeUpload(request)) {
            throw new IOException("closes the connection");
          }
          return false;
        });
    publishEmptyObject();
    assertThat(server.getObjects()).containsOnlyKeys(" a/b");
    assertThat(hasSignature).containsOnly(true);
  }

  /** Bug 3580. */
  @Test
  void redirectToAnotherServerOmitsTheSignature() throws IOException {
    try (FakeS3Server otherServer = new FakeS3Server()) {
      List<Boolean> hasSignature = new CopyOnWriteArrayList<>();
      otherServer.setInterceptor(
          request ->
              hasSignature.add(request.exchange().getRequestHeaders().containsKey("Authorization"))
                  && request.sendError(403, "AccessDenied"));
      String endpoint = otherServer.locatePrefix("").options().get(StoreLocation.ENDPOINT);
      server.setInterceptor(
          request ->
              request.isCompletion()
                  && request.sendRedirect(307, endpoint + request.exchange().getRequestURI()));
      assertFails(SqlState.IO_ERROR, "AccessDenied", this::publishEmptyObject);
      assertThat(hasSignature).containsExactly(false);
    }
  }

  /** Bug 3580. The status 307 here redirects to the same URL. */
  @ParameterizedTest
  @CsvSource({"307, 21", "401, 1", "407, 1"})
  void refusedCompletionReportsItsStatus(int status, int expectedRequestCount) {
    AtomicInteger requestCount = new AtomicInteger();
    server.setInterceptor(
        request ->
            request.isCompletion()
                && requestCount.incrementAndGet() > 0
                && request.sendRedirect(status, request.exchange().getRequestURI().toString()));
    assertFails(SqlState.IO_ERROR, "statusCode=" + status, this::publishEmptyObject);
    assertThat(requestCount).hasValue(expectedRequestCount);
  }

  /** Bug 3581. A GET of a completion's URL is ListParts, which succeeds and completes nothing. */
  @ParameterizedTest
  @ValueSource(ints = {301, 302, 303})
  void exportFailsIfARedirectWouldChangeTheMethodOfACompletion(int status) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    server.setInterceptor(
        request -> {
          if (request.hasMethod("GET") && request.query().containsKey("uploadId")) {
            request.sendResponse(200, "<ListPartsResult/>".getBytes(StandardCharsets.UTF_8));
            return true;
          }
          return request.isCompletion()
              && request.sendRedirect(status, request.exchange().getRequestURI().toString());
        });
    getClient().assertError(createCall(location, "SELECT 1"), "58030");
    assertThat(server.getObjects()).isEmpty();
  }

  /** Bug 3582. */
  @ParameterizedTest
  @ValueSource(strings = {"part-", "_SUCCESS"})
  void exportDiscardsAnUploadWhoseIdWasLost(String name) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    AtomicBoolean hasFailed = new AtomicBoolean();
    server.setInterceptor(
        request -> {
          if (request.query().containsKey("uploads")
              && request.key().contains(name)
              && !hasFailed.getAndSet(true)) {
            server.beginUpload(request);
            throw new IOException("closes the connection");
          }
          return false;
        });
    assertComplete(location, selectValue(createCall(location, "SELECT 1")));
    assertThat(hasFailed).isTrue();
    assertThat(server.getUploadCount()).isZero();
  }

  private void publishEmptyObject() {
    ObjectStore store = location.openStore();
    store.publishUpload(store.beginUpload("b").finishUpload());
  }

  /** Bug 3542. An internal error is logged with all its causes. */
  @ParameterizedTest
  @CsvSource({
    "session_token, 'hunter8\n'",
    "access_key_id, 'key\nsecret_access_key=hunter8'",
    "region, 'us-east-1\nsecret_access_key=hunter8'",
    "endpoint_url, 'http://127.0.0.1:1 secret_access_key=hunter8'",
    "endpoint_url, 'http://127.0.0.1:1,secret_access_key=hunter8'"
  })
  void malformedOptionIsRefusedWithoutItsValue(String name, String value) {
    Map<String, String> options = new HashMap<>(location.options());
    options.put(name, value);
    assertThatThrownBy(
            () -> new StoreLocation(location.path(), options).openStore().deleteObject("b"))
        .isInstanceOfSatisfying(
            TrivetException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.INVALID_PARAMETER_VALUE))
        .hasMessageContaining(name)
        .hasMessageNotContaining("hunter8")
        .hasNoCause();
  }

  /** Bug 3125. A late worker finishes a file while it still sees the marker. */
  @Test
  void failedExportDiscardsOnlyItsOwnLateUpload() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    ObjectStore store = location.openStore();
    List<ObjectUpload.Receipt> receipts = new CopyOnWriteArrayList<>();
    server.setInterceptor(
        request -> {
          if (request.hasMethod("DELETE") && request.key().contains("_INCOMPLETE")) {
            for (String markerName : List.of(request.key().substring(" a/".length()), "other")) {
              String name =
                  new ExportTarget(location, markerName, List.of(), List.of())
                      .formatFileName(0, 0, 0);
              receipts.add(store.beginUpload(name).finishUpload());
            }
          }
          return request.key().endsWith("_SUCCESS") && request.sendError(403, "AccessDenied");
        });
    getClient().assertError(createCall(location, "SELECT 1"), "58030");

    assertFails(
        SqlState.UNDEFINED_FILE, "NoSuchUpload", () -> store.publishUpload(receipts.getFirst()));
    store.publishUpload(receipts.getLast());
  }

  private void cancelExport(String method, String name, String sqlState) throws SQLException {
    cancelAtRequest(
            createCall(location, "SELECT 1"),
            sqlState,
            request ->
                request.hasMethod(method)
                    && request.key().contains(name)
                    && !request.query().containsKey("uploads"))
        .countDown();
  }

  @ParameterizedTest
  @CsvSource({"backup, PUT", "restore, GET"})
  void canceledTransferToAStalledStoreBlocksNoOther(String procedure, String method)
      throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1).withLaneCount(1).withMemoryBytes(48_000_000));
    executeSql("CREATE TABLE t AS SELECT id FROM generate_series(1, 10000) id");
    if (procedure.equals("restore")) {
      executeSql(createBackupCall("backup", location));
      executeSql("ALTER TABLE t RENAME TO u");
    }
    // The stalled transfers together hold all the memory of backups.
    for (int round = 0; round < 12; round++) {
      // The access key keeps a late request of an earlier round from canceling this one too soon.
      String accessKey = "round" + round + "key";
      var _ =
          cancelAtRequest(
              createBackupCall(procedure, location).replace("_id=key", "_id=" + accessKey),
              "57014",
              request ->
                  request.hasMethod(method)
                      && request.key().contains("/data/")
                      && request
                          .exchange()
                          .getRequestHeaders()
                          .getFirst("Authorization")
                          .contains(accessKey));
    }
    StoreLocation healthy = locateDirectory("backup");
    executeSql(createBackupCall("backup", healthy));
    executeSql("DROP TABLE IF EXISTS t, u");
    assertThat(selectValue(createBackupCall("restore", healthy))).endsWith("|1|10000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "POST"})
  void exportLeavesTheFilesOfOneThatHasReplacedIt(String method) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    Map<String, byte[]> otherFiles =
        Map.of(" a/_SUCCESS", new byte[0], " a/part-0000-00-00000.parquet", new byte[1]);
    server.setInterceptor(
        request -> {
          if (request.hasMethod(method) && request.query().containsKey("uploadId")) {
            server.getObjects().clear();
            server.getObjects().putAll(otherFiles);
            return request.sendError(404, "NoSuchUpload");
          }
          return false;
        });
    getClient().assertError(createCall(location, "SELECT 1"), "58P01");
    assertThat(server.getObjects()).isEqualTo(otherFiles);
  }

  /** The first export's request takes effect while the second has published only its data. */
  @Test
  void delayedRequestDoesNotCompleteAnotherExport() throws Exception {
    startCluster(InProcessOptions.ofWorkers(1));
    CountDownLatch isDelayed = new CountDownLatch(1);
    CountDownLatch resumption = new CountDownLatch(1);
    FutureTask<Boolean> first = createFailingExport("58P01");
    List<String> keysAfterFailure = new CopyOnWriteArrayList<>();
    server.setInterceptor(
        request -> {
          boolean publishesSuccess =
              request.key().endsWith("_SUCCESS")
                  && (request.isCompletion()
                      || (request.hasMethod("PUT") && request.query().get("uploadId") == null));
          if (publishesSuccess && isDelayed.getCount() > 0) {
            isDelayed.countDown();
            resumption.await();
          } else if (publishesSuccess && resumption.getCount() > 0) {
            resumption.countDown();
            Futures.await(first);
            keysAfterFailure.addAll(server.getObjects().keySet());
          }
          return false;
        });
    Thread.startVirtualThread(first);
    isDelayed.await();
    server.getObjects().clear();
    // The first export's cleanup leaves the uploads of the second.
    assertComplete(location, selectValue(createCall(location, "SELECT 2")));
    assertThat(keysAfterFailure).isNotEmpty().noneMatch(key -> key.endsWith("_SUCCESS"));
  }

  @Test
  void delayedDeletionLeavesTheDataOfAnotherExport() throws Exception {
    String counts = exportDuringDelayedDeletion("part-", "_SUCCESS", "58030");
    assertComplete(location, counts);
  }

  /** Bug 2442. The delayed request is the cleanup's first deletion of any file. */
  @Test
  void delayedDeletionLeavesTheSuccessFileOfAnotherExport() throws Exception {
    assertComplete(location, exportDuringDelayedDeletion("", "_INCOMPLETE", "08007"));
  }

  /**
   * Fails an export at its first change of {@code deniedName} after the claim. Its deletion of
   * {@code delayedName} takes effect after another export, whose counts this returns.
   */
  private String exportDuringDelayedDeletion(String delayedName, String deniedName, String sqlState)
      throws SQLException, InterruptedException {
    startCluster(InProcessOptions.ofWorkers(1));
    CountDownLatch isDelayed = new CountDownLatch(1);
    CountDownLatch resumption = new CountDownLatch(1);
    AtomicBoolean hasFailed = new AtomicBoolean();
    server.setInterceptor(
        request -> {
          if (request.key().contains(deniedName)
              && !request.hasMethod("HEAD")
              && server.getObjects().size() > 1
              && !hasFailed.getAndSet(true)) {
            return request.sendError(403, "AccessDenied");
          }
          if (request.hasMethod("DELETE")
              && request.key().contains(delayedName)
              && isDelayed.getCount() > 0) {
            isDelayed.countDown();
            resumption.await();
          }
          return false;
        });
    FutureTask<Boolean> first = createFailingExport(sqlState);
    Thread.startVirtualThread(first);
    isDelayed.await();
    server.getObjects().clear();
    String counts = selectValue(createCall(location, "SELECT 2"));
    resumption.countDown();
    Futures.await(first);
    return counts;
  }

  private FutureTask<Boolean> createFailingExport(String sqlState) {
    return new FutureTask<>(
        () -> {
          try (SqlClient client = new SqlClient(cluster.connect())) {
            client.assertError(createCall(location, "SELECT 1"), sqlState);
          }
          return true;
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"/data/", "/manifests/"})
  void backupFailsIfItsLocationIsReplacedBeforeAWrite(String directoryName) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    executeSql("CREATE TABLE t AS SELECT 1 AS id");
    server.setInterceptor(
        request -> {
          if (request.hasMethod("PUT") && request.key().contains(directoryName)) {
            server.getObjects().clear();
          }
          return false;
        });
    getClient().assertError(createBackupCall("backup", location), "58P01", "running/");
    assertThat(server.getObjects().keySet()).noneMatch(key -> key.contains("/manifests/"));
  }

  @Test
  void corruptIndexLengthIsNotAllocated() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(1));
    executeSql("CREATE TABLE t AS SELECT 1 AS id, md5(i::text) FROM generate_series(1, 100000) i");
    executeSql(createBackupCall("backup", location));
    executeSql("DROP TABLE t");
    server.getObjects().entrySet().stream()
        .filter(object -> object.getKey().contains("/data/"))
        .forEach(object -> object.getValue()[Integer.BYTES] ^= 0x40);
    AtomicLong maxLength = new AtomicLong();
    server.setInterceptor(
        request -> {
          if (request.hasMethod("GET") && request.key().contains("/data/")) {
            String[] range =
                request.exchange().getRequestHeaders().getFirst("Range").split("[=-]", -1);
            maxLength.accumulateAndGet(
                Long.parseLong(range[2]) - Long.parseLong(range[1]), Math::max);
          }
          return false;
        });
    getClient().assertError(createBackupCall("restore", location), "XX001", "/data/");
    assertThat(maxLength).hasValueLessThan(1 << 20);
  }

  /** Cancels {@code sql} once a request stalls. Such requests stall until the latch opens. */
  private CountDownLatch cancelAtRequest(
      String sql, String sqlState, Predicate<FakeS3Server.Request> isStalled) throws SQLException {
    CountDownLatch resumption = new CountDownLatch(1);
    try (Statement statement = getClient().connection().createStatement()) {
      FutureTask<Boolean> cancellation =
          new FutureTask<>(
              () -> {
                statement.cancel();
                return true;
              });
      server.setInterceptor(
          request -> {
            if (isStalled.test(request)) {
              cancellation.run();
              resumption.await();
            }
            return false;
          });
      SqlClient.assertFailure(() -> statement.execute(sql), sqlState);
      Futures.await(cancellation);
    }
    return resumption;
  }

  private static String createBackupCall(String procedure, StoreLocation location) {
    return "CALL trivet.%s('%s'%s)"
        .formatted(
            procedure,
            location,
            location.options().entrySet().stream()
                .map(option -> ", '" + option.getKey() + "=" + option.getValue() + "'")
                .collect(Collectors.joining()));
  }
}
