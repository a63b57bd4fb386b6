package dev.trivet.web;

import dev.trivet.io.Usage;
import dev.trivet.io.control.IoControl.Counters;
import dev.trivet.reuse.ResultCache;
import dev.trivet.reuse.Reuse;
import dev.trivet.session.SessionManager;
import dev.trivet.session.monitoring.QueryLog;
import dev.trivet.session.monitoring.QueryRecord.State;
import dev.trivet.session.monitoring.WorkerSample;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** One Prometheus scrape: this coordinator's sessions and queries, and every worker's totals. */
final class Metrics {
  private final SessionManager sessions;
  private final PrometheusRegistry registry = new PrometheusRegistry();

  Metrics(SessionManager sessions, boolean hasQuorum) {
    this.sessions = sessions;
    addGauge("quorum", "1 if this coordinator reaches a quorum.").set(hasQuorum ? 1 : 0);
  }

  /** For a user who may have been dropped. It adds nothing to what {@code /ready} tells anyone. */
  Response scrapeQuorum() {
    return createResponse();
  }

  Response scrapeAll() {
    JvmMemoryMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
    addQueryMetrics(sessions.getQueryLog());
    addCacheMetrics(sessions.getServices().resultCache());
    addWorkerMetrics(WorkerSample.sampleAll(sessions.getServices()));
    return createResponse();
  }

  private Response createResponse() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, registry.scrape());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return new Response(
        HttpURLConnection.HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }

  private void addQueryMetrics(QueryLog log) {
    addGauge("sessions", "Open SQL sessions.").set(sessions.getSessionCount());
    Gauge active = addGauge("active_queries", "Queries that have not ended.", "state");
    for (State state : List.of(State.QUEUED, State.RUNNING)) {
      active
          .labelValues(state.toString())
          .set(
              (double)
                  log.getRecords().stream().filter(query -> query.getState() == state).count());
    }
    Counter ended = addCounter("queries", "Queries that have ended.", "state");
    for (State state : List.of(State.FINISHED, State.FAILED, State.CANCELED)) {
      ended.labelValues(state.toString()).inc(log.getEndedCount(state));
    }
    addCounter("query_seconds", "Elapsed time of ended queries.").inc(log.getEndedSeconds());
  }

  private void addCacheMetrics(ResultCache cache) {
    addGauge("result_cache_bytes", "Stored results and states.")
        .set((double) cache.getRetainedBytes());
    Counter queries =
        addCounter(
            "result_cache_queries", "Answered queries that did not bypass the cache.", "outcome");
    for (Reuse reuse : Reuse.values()) {
      queries.labelValues(reuse.toString()).inc(cache.getQueryCount(reuse));
    }
  }

  private void addWorkerMetrics(List<WorkerSample> workers) {
    Gauge up = addGauge("worker_up", "1 if the worker can run queries.", "node");
    workers.forEach(worker -> up.labelValues(worker.nodeId()).set(worker.up() ? 1 : 0));
    Gauge degraded =
        addGauge(
            "worker_degraded", "1 if the worker has become far slower than its peers.", "node");
    workers.forEach(worker -> degraded.labelValues(worker.nodeId()).set(worker.degraded() ? 1 : 0));
    addWorkerCounter(workers, "cpu_seconds", "CPU time.", Counters::cpuSeconds);
    addWorkerCounter(workers, "sent_bytes", "Data sent.", totals -> totals.sent().bytes());
    addWorkerCounter(
        workers, "received_bytes", "Data received.", totals -> totals.received().bytes());
    addWorkerCounter(
        workers,
        "disk_bytes",
        "Reads and writes of all disks.",
        totals -> totals.disks().stream().mapToLong(Usage::bytes).sum());
    addWorkerCounter(
        workers,
        "disk_busy_seconds",
        "Busy time, averaged over the disks.",
        totals -> totals.disks().stream().mapToDouble(Usage::busySeconds).average().orElse(0));
  }

  private void addWorkerCounter(
      List<WorkerSample> workers, String name, String help, ToDoubleFunction<Counters> total) {
    Counter counter = addCounter("worker_" + name, help, "node");
    for (WorkerSample worker : workers) {
      if (worker.counters() != null) {
        counter.labelValues(worker.nodeId()).inc(total.applyAsDouble(worker.counters()));
      }
    }
  }

  private Gauge addGauge(String name, String help, String... labels) {
    return Gauge.builder().name("trivet_" + name).help(help).labelNames(labels).register(registry);
  }

  private Counter addCounter(String name, String help, String... labels) {
    return Counter.builder()
        .name("trivet_" + name + "_total")
        .help(help)
        .labelNames(labels)
        .register(registry);
  }
}
