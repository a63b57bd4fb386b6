package dev.trivet.benchmark;

import dev.trivet.benchmark.TrafficPattern.Arrival;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sends queries from a pool of connections, and loads new sales meanwhile. */
public final class TrafficClient implements AutoCloseable {
  /**
   * One query's result, for a snapshot with from {@code minLoadCount} to {@code maxLoadCount}
   * loads.
   *
   * @param dueNanos the scheduled arrival, as a {@link System#nanoTime}
   * @param error the SQLSTATE and message if {@code answer} is null, and else empty
   */
  public record Outcome(
      Query query,
      long dueNanos,
      double waitSeconds,
      @Nullable Answer answer,
      String error,
      int minLoadCount,
      int maxLoadCount) {
    double getCountedWaitSeconds() {
      return answer == null ? Double.POSITIVE_INFINITY : waitSeconds;
    }

    /** Returns whether the admission queue was full. */
    public boolean isRefused() {
      return error.startsWith(SqlState.INSUFFICIENT_RESOURCES.getCode());
    }
  }

  /** The outcomes in arrival order, and each load's seconds from its scheduled start. */
  public record Results(
      List<Outcome> outcomes, List<Outcome> tileOutcomes, List<Double> loadSeconds) {}

  /** The arrivals of one kind of user, and the outcomes of those that have started. */
  private record QueryStream(
      Deque<Arrival> pending, ConnectionPool pool, List<CompletableFuture<Outcome>> outcomes) {
    QueryStream(List<Arrival> arrivals, ConnectionPool pool) {
      this(new ArrayDeque<>(arrivals), pool, new ArrayList<>());
    }

    double getNextHours() {
      return pending.isEmpty() ? Double.POSITIVE_INFINITY : pending.getFirst().hours();
    }
  }

  private final String url;
  private final NewSales newSales;
  private final ConnectionPool connections;
  private final AtomicInteger startedLoadCount;
  private final AtomicInteger acknowledgedLoadCount;

  public TrafficClient(
      String url, NewSales newSales, int connectionCount, Map<String, String> settings)
      throws SQLException {
    this.url = url;
    this.newSales = newSales;
    startedLoadCount = new AtomicInteger(newSales.countLoads(url));
    acknowledgedLoadCount = new AtomicInteger(startedLoadCount.get());
    connections = new ConnectionPool(url, connectionCount, settings);
  }

  /** Returns the number of loads of new sales that the cluster may hold. */
  public int getLoadCount() {
    return startedLoadCount.get();
  }

  /** Sends open-loop traffic, in which a projected second lasts {@code 1 / timeFactor} seconds. */
  public Results sendArrivals(List<Arrival> arrivals, double timeFactor) {
    return sendArrivals(arrivals, List.of(), connections, timeFactor);
  }

  /**
   * Also sends {@code tileArrivals}, none of them after the last of {@code arrivals}. No idle time
   * is then skipped, because compaction runs in the many short gaps.
   */
  Results sendArrivals(
      List<Arrival> arrivals,
      List<Arrival> tileArrivals,
      ConnectionPool tileConnections,
      double timeFactor) {
    newSales.checkLoadCount(getLoadCount() + countDueLoads(arrivals.getLast()));
    double secondsPerHour = 3600 / timeFactor;
    OpenLoopDriver driver = new OpenLoopDriver(tileArrivals.isEmpty());
    QueryStream queries = new QueryStream(arrivals, connections);
    QueryStream tiles = new QueryStream(tileArrivals, tileConnections);
    List<CompletableFuture<Double>> loads = new ArrayList<>();
    while (!queries.pending.isEmpty()) {
      QueryStream stream = tiles.getNextHours() <= queries.getNextHours() ? tiles : queries;
      Arrival arrival = stream.pending.removeFirst();
      while (loads.size() < countDueLoads(arrival)) {
        CompletableFuture<Double> previous =
            loads.isEmpty() ? CompletableFuture.completedFuture(0.0) : loads.getLast();
        double seconds = (loads.size() + 1) * newSales.schedule().intervalHours() * secondsPerHour;
        loads.add(driver.startAt(seconds, dueNanos -> runLoad(previous, dueNanos)));
      }
      stream.outcomes.add(
          driver.startAt(
              arrival.hours() * secondsPerHour,
              dueNanos -> runQuery(stream.pool, arrival.query(), dueNanos)));
    }
    return new Results(
        Futures.awaitAll(queries.outcomes),
        Futures.awaitAll(tiles.outcomes),
        Futures.awaitAll(loads));
  }

  /** Runs a query on the next free connection. Its wait counts from {@code dueNanos}. */
  public Outcome runQuery(Query query, long dueNanos) {
    return runQuery(connections, query, dueNanos);
  }

  private Outcome runQuery(ConnectionPool pool, Query query, long dueNanos) {
    Connection connection = pool.takeConnection();
    int minLoadCount = acknowledgedLoadCount.get();
    Answer answer = null;
    String error = "";
    try {
      answer =
          newSales.dataset().hasChecksumAnswer(query)
              ? Answer.fetchChecksum(connection, query.sql())
              : Answer.fetch(connection, query.sql());
    } catch (SQLException e) {
      error = e.getSQLState() + " " + e.getMessage();
    } finally {
      pool.releaseConnection(connection);
    }
    double waitSeconds = (System.nanoTime() - dueNanos) / 1e9;
    return new Outcome(query, dueNanos, waitSeconds, answer, error, minLoadCount, getLoadCount());
  }

  @Override
  public void close() throws SQLException {
    connections.close();
  }

  private int countDueLoads(Arrival arrival) {
    return (int) (arrival.hours() / newSales.schedule().intervalHours());
  }

  /** Loads commit in order, so a count identifies a snapshot. */
  private double runLoad(CompletableFuture<Double> previous, long dueNanos) {
    Futures.await(previous);
    newSales.loadRows(url, startedLoadCount.getAndIncrement());
    acknowledgedLoadCount.incrementAndGet();
    return (System.nanoTime() - dueNanos) / 1e9;
  }
}
