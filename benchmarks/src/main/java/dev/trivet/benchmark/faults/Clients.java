package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The concurrent clients of a run: one that loads and one that queries on each coordinator, one
 * that truncates, and two that delete and update. {@link FaultOptions} add further ones.
 */
final class Clients {
  private static final int COORDINATOR_COUNT = 3;
  private static final int CLIENT_COUNT = 2 * COORDINATOR_COUNT + 3;
  private static final int MODEL_CLIENT_COUNT = 2;
  private static final int CACHED_QUERY_COUNT = 4;

  /** No request of the final cycle can outlast this. */
  private static final Duration FINAL_RETENTION = Duration.ofHours(1);

  private static final List<String> ISOLATION_LEVELS = List.of("READ COMMITTED", "REPEATABLE READ");
  private static final int MAX_WRITE_PAUSE_MILLIS = 200;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** In the order of the clients' indexes. */
  private enum Role {
    LOADER,
    READER,
    TRUNCATER,
    CHANGER
  }

  private final String url;
  private final List<String> coordinatorIds;
  private final History history;
  private final Clock clock = Clock.getSystemClock();
  private final String labelPrefix = UUID.randomUUID().toString();
  private final AtomicInteger lastLoadId = new AtomicInteger();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();

  private final List<String> dropStatements =
      new ArrayList<>(Stream.of(FaultTable.values()).map(FaultTable::formatDrop).toList());

  /** For each client, when its last finished request began. */
  private final AtomicLongArray progressNanos = new AtomicLongArray(CLIENT_COUNT);

  private final List<OptionalClient> optionalClients = new ArrayList<>();

  private volatile boolean isStopping;

  /** {@code progressNanos} is when the last finished request of {@code task} began. */
  private record OptionalClient(CompletableFuture<Void> task, AtomicLong progressNanos) {}

  Clients(String url, List<String> coordinatorIds, History history) {
    this.url = url;
    this.coordinatorIds = coordinatorIds;
    this.history = history;
  }

  void createTables(LoadSpec initialLoad) {
    try (ClientSession session = openSession("setup", 0)) {
      if (!new LoadClient(session, labelPrefix).attemptLoad(initialLoad)) {
        throw new TrivetException(
            SqlState.SYSTEM_ERROR, "the initial load failed; its error is in the history");
      }
    }
  }

  /** Creates and fills the tables, and starts the clients. */
  void startClients(SplittableRandom random) {
    createTables(LoadSpec.createInitial(LoadSpec.INITIAL_ROW_COUNT));
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientIndex = index;
      RandomGenerator clientRandom = random.split();
      tasks.add(
          CompletableFuture.runAsync(
              () -> runClient(clientIndex, clientRandom), Thread::startVirtualThread));
    }
  }

  /** Starts a {@link LedgerClient} too. After {@link #stopClients} it reads its table once more. */
  void startLedger() {
    ClientSession session = openSession("ledger", 1);
    Event.Call call =
        session.runRequest(connection -> Jdbc.execute(connection, LedgerClient.CREATE));
    if (call.error() != null) {
      throw new TrivetException(SqlState.SYSTEM_ERROR, "cannot create fault_ledger: " + call);
    }
    dropStatements.add(LedgerClient.DROP);
    tasks.add(CompletableFuture.runAsync(() -> runLedger(session), Thread::startVirtualThread));
  }

  private void runLedger(ClientSession session) {
    try (session) {
      LedgerClient client = new LedgerClient(session);
      for (int rowId = 1; !isStopping; rowId++) {
        client.attemptRow(rowId);
        clock.sleep(RETRY_PAUSE);
      }
      session.close();
      if (!client.attemptRead()) {
        history.addEvent(new Event.Residue(Promise.DURABILITY, "the final ledger read failed"));
      }
    }
  }

  /** Starts the clients that {@code options} ask for. Backups go to {@code backupDirectory}. */
  void startOptionalClients(FaultOptions options, Path backupDirectory, SplittableRandom random) {
    if (options.equals(FaultOptions.NONE)) {
      return;
    }
    String dropSchema = "DROP SCHEMA IF EXISTS " + ModelClient.SCHEMA_NAME + " CASCADE";
    runFinalStatements(List.of(dropSchema, "CREATE SCHEMA " + ModelClient.SCHEMA_NAME));
    dropStatements.add(dropSchema);
    if (options.retention() != null) {
      setRetention(options.retention());
    }
    for (int index = 0; index < MODEL_CLIENT_COUNT; index++) {
      ModelClient client = createModelClient("model_" + index, index, options, backupDirectory);
      startOptionalClient(client::attemptRequest, client::close);
    }
    if (options.usesResultCache()) {
      startCachedReader(random);
    }
  }

  /**
   * Runs each operation of a {@link ModelClient} on the healed cluster, under a long retention. So
   * a history covers them all, however slow the host is.
   */
  void runFinalCycle(FaultOptions options, Path backupDirectory) {
    if (options.equals(FaultOptions.NONE)) {
      return;
    }
    if (options.retention() != null) {
      setRetention(FINAL_RETENTION);
    }
    try (ModelClient client = createModelClient("model_final", 0, options, backupDirectory)) {
      client.runCycle();
    }
  }

  private ModelClient createModelClient(
      String clientId, int index, FaultOptions options, Path backupDirectory) {
    return new ModelClient(
        clientId,
        openSession(clientId, index),
        openSession(clientId, index + 1),
        options,
        backupDirectory);
  }

  /** Repeats a few queries in turn, while the other clients append to and change their tables. */
  private void startCachedReader(RandomGenerator random) {
    ClientSession session = openSession("cached_reader", 0);
    List<QuerySpec> queries = new ArrayList<>();
    for (int index = 0; index < CACHED_QUERY_COUNT; index++) {
      queries.add(QuerySpec.generateCached(random));
    }
    startOptionalClient(
        () -> {
          Collections.rotate(queries, 1);
          clock.sleep(RETRY_PAUSE);
          return new QueryClient(session).attemptQuery(queries.getFirst());
        },
        session::close);
  }

  private void startOptionalClient(BooleanSupplier attempt, Runnable close) {
    AtomicLong lastStartNanos = new AtomicLong();
    Runnable loop =
        () -> {
          try {
            while (!isStopping) {
              runAttempt(lastStartNanos::set, attempt);
            }
          } finally {
            close.run();
          }
        };
    tasks.add(CompletableFuture.runAsync(loop, Thread::startVirtualThread));
    optionalClients.add(new OptionalClient(tasks.getLast(), lastStartNanos));
  }

  private void setRetention(Duration retention) {
    runFinalStatements(
        List.of("ALTER SYSTEM SET trivet.retention = '" + retention.toMillis() + "ms'"));
    history.addEvent(new Event.RetentionChange(retention.toMillis()));
  }

  /** Waits until each client has finished a request that begins after this call. */
  void awaitProgress() {
    long startNanos = history.getNanos();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      while (progressNanos.get(index) < startNanos && !tasks.get(index).isDone()) {
        clock.sleep(RETRY_PAUSE);
      }
    }
    for (OptionalClient client : optionalClients) {
      while (client.progressNanos.get() < startNanos && !client.task.isDone()) {
        clock.sleep(RETRY_PAUSE);
      }
    }
  }

  void stopClients() {
    isStopping = true;
    Futures.awaitAll(tasks);
  }

  /** Reads every table through each coordinator of a healed cluster. */
  void readAllTables() {
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      try (ClientSession session = openSession("final", index)) {
        if (!new QueryClient(session).attemptQuery(QuerySpec.createFullScan())) {
          history.addEvent(new Event.Residue(Promise.DURABILITY, "the final read failed"));
        }
      }
    }
  }

  void dropTables() {
    runFinalStatements(dropStatements);
  }

  /** Ends both retention times, after which the cluster must delete every file. */
  void discardRetainedData() {
    runFinalStatements(
        List.of(
            "ALTER SYSTEM SET trivet.retention = 0",
            "ALTER SYSTEM SET trivet.query_history_retention = 0",
            "TABLE system.query_history"));
  }

  private void runFinalStatements(List<String> statements) {
    try (ClientSession session = openSession("final", 0)) {
      for (String sql : statements) {
        Event.Call call = session.runRequest(connection -> Jdbc.execute(connection, sql));
        if (call.error() != null) {
          history.addEvent(new Event.Residue(Promise.AVAILABILITY, sql + " failed: " + call));
        }
      }
    }
  }

  private void runClient(int index, RandomGenerator random) {
    Role role =
        index > 2 * COORDINATOR_COUNT ? Role.CHANGER : Role.values()[index / COORDINATOR_COUNT];
    try (ClientSession session = openSession(role + "-" + index, index)) {
      while (!isStopping) {
        switch (role) {
          case LOADER -> runLoad(index, new LoadClient(session, labelPrefix), random);
          case READER ->
              runAttempt(
                  index, () -> new QueryClient(session).attemptQuery(QuerySpec.generate(random)));
          case CHANGER ->
              runAttempt(index, () -> new RowChangeClient(session).attemptChange(random));
          case TRUNCATER -> {
            String isolationLevel = Choices.choose(ISOLATION_LEVELS, random);
            runAttempt(index, () -> new TruncateClient(session).attemptTruncation(isolationLevel));
          }
        }
        if (role != Role.READER) {
          clock.sleep(Duration.ofMillis(random.nextInt(MAX_WRITE_PAUSE_MILLIS)));
        }
      }
    }
  }

  /** Only client 0 replaces a table, so replacements commit in the order of their numbers. */
  private void runLoad(int index, LoadClient client, RandomGenerator random) {
    LoadSpec load = LoadSpec.generate(lastLoadId.incrementAndGet(), index == 0, random);
    // Some labels are repeated after a success too, as by a client that missed the reply.
    int remainingCount = load.labeled() && random.nextInt(5) == 0 ? 2 : 1;
    while (remainingCount > 0 && !isStopping) {
      if (runAttempt(index, () -> client.attemptLoad(load)) || !load.labeled()) {
        remainingCount--;
      }
    }
  }

  private boolean runAttempt(int index, BooleanSupplier attempt) {
    return runAttempt(startNanos -> progressNanos.set(index, startNanos), attempt);
  }

  private boolean runAttempt(LongConsumer progressSetter, BooleanSupplier attempt) {
    long startNanos = history.getNanos();
    boolean succeeded = attempt.getAsBoolean();
    progressSetter.accept(startNanos);
    if (!succeeded) {
      clock.sleep(RETRY_PAUSE);
    }
    return succeeded;
  }

  private ClientSession openSession(String clientId, int index) {
    return new ClientSession(clientId, index, url, coordinatorIds, history);
  }
}
