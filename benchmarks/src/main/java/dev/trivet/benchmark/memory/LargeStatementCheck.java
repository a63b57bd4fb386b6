package dev.trivet.benchmark.memory;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Runs large statements while another session repeats a small join. Each statement must give the
 * right answer or fail with 53200, the join must never fail, and no node may exit.
 */
public final class LargeStatementCheck {
  private static final Duration JOIN_INTERVAL = Duration.ofMillis(20);

  /** Faster statements are printed only if they do not succeed. */
  private static final double MIN_PRINTED_SECONDS = 5;

  /** The outcome of a run. Counts of statements count each of their sessions. */
  public record Report(
      int succeededCount,
      int refusedCount,
      int joinCount,
      double maxJoinSeconds,
      List<String> violations) {}

  private final LocalCluster cluster;
  private final SqlUrl url;
  private final PrintStream output;
  private final Clock clock = Clock.getSystemClock();
  private final AtomicInteger succeededCount = new AtomicInteger();
  private final AtomicInteger refusedCount = new AtomicInteger();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  /** Creates a check for one {@link #runStatements} call. */
  public LargeStatementCheck(LocalCluster cluster, PrintStream output) {
    this.cluster = cluster;
    this.output = output;
    url = SqlUrl.parse(cluster.getUrl());
  }

  /** Runs {@code count} statements from {@code firstSeed} on, but none after a node has exited. */
  public Report runStatements(
      IntFunction<LargeStatement> generator, int firstSeed, int count, int clientCount)
      throws SQLException {
    try (Connection connection = Jdbc.disableResultCache(url.connect())) {
      LargeTables.createTables(connection);
      AtomicInteger nextIndex = new AtomicInteger();
      CompletableFuture<Void> clients =
          startThreads(
              clientCount,
              () -> {
                for (int index;
                    (index = nextIndex.getAndIncrement()) < count
                        && findExitedNodes().isEmpty(); ) {
                  runSessions(firstSeed + index, generator.apply(firstSeed + index));
                }
              });
      int joinCount = 0;
      double maxJoinSeconds = 0;
      for (boolean isLast = false; !isLast; joinCount++) {
        isLast = clients.isDone() || connection.isClosed();
        maxJoinSeconds = Math.max(maxJoinSeconds, timeSmallJoin(connection));
        clock.sleep(JOIN_INTERVAL);
      }
      Futures.await(clients);
      findExitedNodes().forEach(node -> addViolation(node.getNodeId() + " has exited"));
      return new Report(
          succeededCount.get(),
          refusedCount.get(),
          joinCount,
          maxJoinSeconds,
          List.copyOf(violations));
    }
  }

  private double timeSmallJoin(Connection connection) {
    long startNanos = clock.getNanoTime();
    try {
      checkSum(
          "the small join",
          LargeStatement.runSql(connection, LargeTables.SMALL_JOIN),
          LargeTables.SMALL_JOIN_SUM);
    } catch (SQLException error) {
      addViolation("the small join: " + formatError(error));
    }
    return clock.getSecondsSince(startNanos);
  }

  private void runSessions(int seed, LargeStatement statement) {
    String name =
        "seed %d, %s, %d sessions"
            .formatted(seed, statement.description(), statement.sessionCount());
    long startNanos = clock.getNanoTime();
    Phaser completion = new Phaser(statement.sessionCount());
    Queue<String> refusals = new ConcurrentLinkedQueue<>();
    Futures.await(
        startThreads(
            statement.sessionCount(),
            () -> {
              try {
                checkSum(name, runSession(statement, completion), statement.expectedSum());
                succeededCount.incrementAndGet();
              } catch (SQLException error) {
                if (SqlState.OUT_OF_MEMORY.getCode().equals(error.getSQLState())) {
                  refusals.add(formatError(error));
                } else {
                  addViolation(name + ": " + formatError(error));
                }
              }
            }));
    refusedCount.addAndGet(refusals.size());
    double seconds = clock.getSecondsSince(startNanos);
    if (seconds >= MIN_PRINTED_SECONDS || !refusals.isEmpty()) {
      output.printf(
          "%s: %.1f s%s%n",
          name,
          seconds,
          refusals.isEmpty() ? "" : ", " + refusals.size() + " refused with " + refusals.peek());
    }
  }

  /**
   * Keeps the session open until all of the statement's sessions have reached {@code completion}.
   */
  private long runSession(LargeStatement statement, Phaser completion) throws SQLException {
    Connection connection;
    try {
      connection = Jdbc.disableResultCache(url.connect());
    } catch (SQLException | RuntimeException error) {
      completion.arrive();
      throw error;
    }
    try {
      return statement.action().run(connection);
    } finally {
      completion.arriveAndAwaitAdvance();
      connection.close();
    }
  }

  private void checkSum(String name, long actualSum, long expectedSum) {
    if (actualSum != expectedSum) {
      addViolation(
          "%s: the result adds up to %d, expected %d".formatted(name, actualSum, expectedSum));
    }
  }

  private void addViolation(String violation) {
    violations.add(violation);
    output.println("VIOLATION " + violation);
  }

  private List<ClusterNode> findExitedNodes() {
    return cluster.getNodes().stream().filter(node -> node.findProcess().isEmpty()).toList();
  }

  private static String formatError(SQLException error) {
    return "%s %.300s".formatted(error.getSQLState(), error.getMessage());
  }

  private static CompletableFuture<Void> startThreads(int count, Runnable task) {
    return CompletableFuture.allOf(
        Stream.generate(() -> CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start))
            .limit(count)
            .toArray(CompletableFuture[]::new));
  }
}
