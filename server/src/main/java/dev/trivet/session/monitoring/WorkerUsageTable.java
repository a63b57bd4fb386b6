package dev.trivet.session.monitoring;

import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.io.Usage;
import dev.trivet.io.control.IoControl;
import dev.trivet.node.NodeMessages.GetWorkerUsage;
import dev.trivet.node.NodeMessages.WorkerUsage;
import dev.trivet.pgcatalog.CatalogRow;
import dev.trivet.session.Services;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code system.worker_usage}. A value is NULL if its worker did not reply in time. */
final class WorkerUsageTable {
  private static final long REPLY_TIMEOUT_MILLIS = 1000;

  private WorkerUsageTable() {}

  static Stream<CatalogRow> readRows(Services services) {
    List<String> nodeIds =
        services.membership().getWorkers().stream().map(WorkerStatus::getNodeId).toList();
    Map<String, CompletableFuture<WorkerUsage>> usages =
        services.transport().callAll(nodeIds, new GetWorkerUsage());
    usages.replaceAll((_, call) -> call.orTimeout(REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    return WorkerSample.sampleAll(services).stream()
        .map(
            sample ->
                describeSample(sample)
                    .setValue(
                        "reserved_memory_bytes", findReservedBytes(usages.get(sample.nodeId()))));
  }

  private static @Nullable Long findReservedBytes(@Nullable CompletableFuture<WorkerUsage> call) {
    return call == null
        ? null
        : Futures.await(call.thenApply(WorkerUsage::reservedBytes).exceptionally(_ -> null));
  }

  private static CatalogRow describeSample(WorkerSample sample) {
    CatalogRow row =
        new CatalogRow()
            .setValue("node_id", sample.nodeId())
            .setValue("sample_time", Instant.ofEpochMilli(sample.timeMillis()))
            .setValue("core_count", sample.coreCount());
    IoControl.Counters counters = sample.counters();
    if (counters == null) {
      return row;
    }
    Usage disks = counters.disks().stream().reduce(Usage.NONE, Usage::add);
    return row.setValue("cpu_seconds", counters.cpuSeconds())
        .setValue("disk_count", counters.disks().size())
        .setValue("disk_bytes", disks.bytes())
        .setValue("disk_busy_seconds", disks.busySeconds() / counters.disks().size())
        .setValue("sent_bytes", counters.sent().bytes())
        .setValue("received_bytes", counters.received().bytes())
        .setValue("send_busy_seconds", counters.sent().busySeconds())
        .setValue("receive_busy_seconds", counters.received().busySeconds());
  }
}
