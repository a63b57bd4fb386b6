package dev.trivet.benchmark.chart;

import dev.trivet.benchmark.chart.UtilizationTrace.WorkerTotals;
import dev.trivet.loader.SqlUrl;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls {@code system.worker_usage} from its creation until {@link #finishTrace}. */
public final class UtilizationSampler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UtilizationSampler.class);
  private static final String QUERY =
      """
      SELECT node_id, sample_time, disk_count, core_count, disk_busy_seconds, send_busy_seconds,
             receive_busy_seconds, cpu_seconds, reserved_memory_bytes
      FROM system.worker_usage WHERE cpu_seconds IS NOT NULL
      """;

  private final Connection connection;
  private final List<Map<String, WorkerTotals>> samples = new ArrayList<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  /** Takes the first sample of the cluster at {@code url}. Each costs two calls per worker. */
  public UtilizationSampler(String url, Duration interval) throws SQLException {
    connection = SqlUrl.parse(url).connect();
    addSample();
    long intervalNanos = interval.toNanos();
    var _ =
        executor.scheduleWithFixedDelay(
            this::addSample, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  /** Stops polling, takes the last sample, and returns all samples. */
  public UtilizationTrace finishTrace() {
    executor.close();
    addSample();
    return new UtilizationTrace(List.copyOf(samples));
  }

  @Override
  public void close() throws SQLException {
    executor.close();
    connection.close();
  }

  /** The counters are cumulative, so a missing sample only lowers the resolution. */
  private void addSample() {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(QUERY)) {
      Map<String, WorkerTotals> sample = new LinkedHashMap<>();
      while (rows.next()) {
        sample.put(rows.getString("node_id"), readTotals(rows));
      }
      if (!sample.isEmpty()) {
        samples.add(sample);
      }
    } catch (SQLException error) {
      LOG.warn("cannot read system.worker_usage: {}", error.getMessage());
    }
  }

  private static WorkerTotals readTotals(ResultSet row) throws SQLException {
    return new WorkerTotals(
        row.getTimestamp("sample_time").toInstant().toEpochMilli() / 1e3,
        row.getInt("disk_count"),
        row.getDouble("core_count"),
        row.getDouble("disk_busy_seconds"),
        row.getDouble("send_busy_seconds"),
        row.getDouble("receive_busy_seconds"),
        row.getDouble("cpu_seconds"),
        row.getLong("reserved_memory_bytes"));
  }
}
