package dev.trivet.session.statement;

import dev.trivet.columnar.DataType;
import dev.trivet.coordinator.maintenance.ClusterResizer;
import dev.trivet.coordinator.maintenance.ForeignFiles;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.node.NodeFootprint;
import dev.trivet.node.NodeFootprint.MeasureFootprint;
import dev.trivet.session.Services;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The procedures of operators. Each needs a superuser, and no rollback undoes its effect. */
record ClusterProcedures(Statement.Call call) implements StatementHandler {
  private static final String ADD_WORKERS = "trivet.add_workers";
  private static final String RETIRE_WORKERS = "trivet.retire_workers";
  private static final String SPLIT_BUCKETS = "trivet.split_buckets";
  private static final String RELEASE_FOREIGN_FILES = "trivet.release_foreign_files";
  private static final String MEASURE_NODES = "trivet.measure_nodes";
  private static final String RELEASE_EFFECT =
      "the workers had been told to delete their foreign files: repeat the call";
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
    return switch (call.procedure().toString()) {
      case ADD_WORKERS, RETIRE_WORKERS -> !call.arguments().isEmpty();
      case RELEASE_FOREIGN_FILES -> true;
      case SPLIT_BUCKETS, MEASURE_NODES -> call.arguments().isEmpty();
      default -> false;
    };
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    List<String> _ = bindNames(context);
    return call.procedure().toString().equals(MEASURE_NODES) ? FOOTPRINT_COLUMNS : null;
  }

  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    String name = call.procedure().toString();
    context.getAccess().checkSuperuser(name);
    Services services = context.getSession().getServices();
    if (name.equals(MEASURE_NODES)) {
      return measureNodes(services);
    }
    Transaction _ = context.beginWrite(name);
    ClusterResizer resizer = new ClusterResizer(services.catalog(), services.membership());
    switch (name) {
      case ADD_WORKERS -> resizer.addWorkers(bindNames(context));
      case RETIRE_WORKERS -> resizer.retireWorkers(bindNames(context));
      case RELEASE_FOREIGN_FILES ->
          new ForeignFiles(services.catalog(), services.membership(), services.transport())
              .releaseFiles(
                  bindNames(context),
                  () -> context.getSession().activity().setExternalEffect(RELEASE_EFFECT));
      default -> resizer.splitBuckets();
    }
    return Result.ofTag("CALL");
  }

  /** A NULL becomes the empty string, which names no node or table. */
  List<String> bindNames(StatementContext context) {
    return call.arguments().stream()
        .map(argument -> context.createBinder().bindConstant(argument, DataType.TEXT))
        .map(constant -> Objects.toString(constant.bytesValue(), ""))
        .toList();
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
