package dev.trivet.session;

import dev.trivet.columnar.DataType;
import dev.trivet.io.Futures;
import dev.trivet.node.NodeFootprint;
import dev.trivet.node.NodeFootprint.MeasureFootprint;
import dev.trivet.sql.ast.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The procedures of operators. Each needs a superuser, and no rollback undoes its effect. */
record ClusterProcedures(StatementContext context) {
  private static final String MEASURE_NODES = "trivet.measure_nodes";
  private static final Duration MEASUREMENT_TIMEOUT = Duration.ofSeconds(60);
  private static final List<ResultColumn> FOOTPRINT_COLUMNS =
      Stream.of(
              "node_id",
              "role",
              "heap_bytes",
              "thread_count",
              "descriptor_count",
              "file_count",
              "file_bytes")
          .map(name -> ResultColumn.of(name, DataType.TEXT))
          .toList();

  static boolean isDefined(Statement.Call call) {
    return call.procedure().toString().equals(MEASURE_NODES) && call.arguments().isEmpty();
  }

  List<ResultColumn> describeCall() {
    return FOOTPRINT_COLUMNS;
  }

  Result callProcedure(Statement.Call call) {
    context.requireSuperuser(call.procedure().toString());
    return measureNodes(context.getSession().getServices());
  }

  private static Result measureNodes(Services services) {
    Map<String, String> roles = new TreeMap<>();
    services.coordinators().forEach(address -> roles.put(address.nodeId(), "coordinator"));
    services.membership().getUpWorkers().forEach(worker -> roles.put(worker.getNodeId(), "worker"));
    Map<String, CompletableFuture<NodeFootprint>> replies =
        services.transport().callAll(List.copyOf(roles.keySet()), new MeasureFootprint());
    List<List<String>> rows = new ArrayList<>();
    roles.forEach(
        (nodeId, role) -> {
          NodeFootprint footprint =
              Futures.await(Objects.requireNonNull(replies.get(nodeId)), MEASUREMENT_TIMEOUT);
          rows.add(
              Stream.of(
                      nodeId,
                      role,
                      footprint.heapBytes(),
                      footprint.threadCount(),
                      footprint.descriptorCount(),
                      footprint.fileCount(),
                      footprint.fileBytes())
                  .map(String::valueOf)
                  .toList());
        });
    return Result.ofStrings("CALL", FOOTPRINT_COLUMNS, rows);
  }
}
