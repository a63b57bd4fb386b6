package dev.trivet.benchmark;

import dev.trivet.benchmark.TrafficPattern.Arrival;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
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
    /** Returns whether the admission queue was full. */
    public boolean isRefused() {
      return error.startsWith(SqlState.INSUFFICIENT_RESOURCES.getCode());
    }
  }

  /** The outcomes in arrival order, and each load's seconds from its scheduled start. */
  public record Results(List<Outcome> outcomes, List<Double> loadSeconds) {}

  private final String url;
  private final NewSales newSales;
  private final BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();
  private final AtomicInteger startedLoadCount;
  private final AtomicInteger acknowledgedLoadCount;

  /** Opens {@code connectionCount} connections, each to a random one of the URL's coordinators. */
  public TrafficClient(
      String url, NewSales newSales, int connectionCount, Map<String, String> settings)
      throws SQLException {
    this.url = url;
    this.newSales = newSales;
    startedLoadCount = new AtomicInteger(NewSales.countLoads(url));
    acknowledgedLoadCount = new AtomicInteger(startedLoadCount.get());
    SqlUrl balancedUrl =
        SqlUrl.parse(url + (url.contains("?") ? "&" : "?") + "loadBalanceHosts=true");
    try {
      for (int i = 0; i < connectionCount; i++) {
        Connection connection = balancedUrl.connect();
        connections.add(connection);
        Jdbc.applySettings(connection, settings);
      }
    } catch (SQLException error) {
      close();
      throw error;
    }
  }

  /** Returns the number of loads of new sales that the cluster may hold. */
  public int getLoadCount() {
    return startedLoadCount.get();
  }

  /** Generates the files of the loads that {@link #sendArrivals} starts among {@code arrivals}. */
  public void prepareLoads(List<Arrival> arrivals) throws IOException, SQLException {
    int loadCount = getLoadCount() + (int) (arrivals.getLast().hours() / NewSales.INTERVAL_HOURS);
    for (int index = 0; index < loadCount; index++) {
      newSales.generateFiles(index);
    }
  }

  /** Sends open-loop traffic, in which a projected second lasts {@code 1 / timeFactor} seconds. */
  public Results sendArrivals(List<Arrival> arrivals, double timeFactor) {
    double secondsPerHour = 3600 / timeFactor;
    OpenLoopDriver driver = new OpenLoopDriver();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    List<CompletableFuture<Double>> loads = new ArrayList<>();
    for (Arrival arrival : arrivals) {
      while ((loads.size() + 1) * NewSales.INTERVAL_HOURS <= arrival.hours()) {
        CompletableFuture<Double> previous =
            loads.isEmpty() ? CompletableFuture.completedFuture(0.0) : loads.getLast();
        double seconds = (loads.size() + 1) * NewSales.INTERVAL_HOURS * secondsPerHour;
        loads.add(driver.startAt(seconds, dueNanos -> runLoad(previous, dueNanos)));
      }
      outcomes.add(
          driver.startAt(
              arrival.hours() * secondsPerHour, dueNanos -> runQuery(arrival.query(), dueNanos)));
    }
    return new Results(Futures.awaitAll(outcomes), Futures.awaitAll(loads));
  }

  /** Runs a query on the next free connection. Its wait counts from {@code dueNanos}. */
  public Outcome runQuery(Query query, long dueNanos) {
    Connection connection = takeConnection();
    int minLoadCount = acknowledgedLoadCount.get();
    Answer answer = null;
    String error = "";
    try {
      answer = Answer.fetch(connection, query.sql());
    } catch (SQLException e) {
      error = e.getSQLState() + " " + e.getMessage();
    } finally {
      connections.add(connection);
    }
    double waitSeconds = (System.nanoTime() - dueNanos) / 1e9;
    return new Outcome(query, dueNanos, waitSeconds, answer, error, minLoadCount, getLoadCount());
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }

  /** Loads commit in order, so a count identifies a snapshot. */
  private double runLoad(CompletableFuture<Double> previous, long dueNanos) {
    Futures.await(previous);
    newSales.loadFiles(url, startedLoadCount.getAndIncrement());
    acknowledgedLoadCount.incrementAndGet();
    return (System.nanoTime() - dueNanos) / 1e9;
  }

  private Connection takeConnection() {
    try {
      return connections.take();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }
}
