package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.exchange.ExchangeSpec;
import dev.trivet.exchange.RequestExchange;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.remote.LookupSender;
import dev.trivet.execution.remote.LookupServer;
import dev.trivet.execution.remote.LookupSpec;
import dev.trivet.execution.remote.ReplyJoiner;
import dev.trivet.io.Futures;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The probe of a join with {@link Routing.Lookup}, for one task or range.
 *
 * <p>A reply has room for one build row, and is due at once. If any task's table has spilled or has
 * duplicate keys, all tasks fall back to sending whole rows to the owners, and the joined rows
 * back.
 */
final class RemoteJoinPipeline implements Pipeline {
  /** Added to the lookup's exchange identifier for the two exchanges of the fallback. */
  private static final int PROBE_ROWS_ID_OFFSET = 1 << 18;

  private static final int JOINED_ROWS_ID_OFFSET = 1 << 19;

  private static final double SHARED_BUDGET_FRACTION = 0.4;

  private final FragmentExecutor executor;
  private final Join join;
  private final Exchange exchange;
  private final int exchangeId;
  private final LookupSpec spec;
  private final Scope scope;
  private final CompletableFuture<BuildSide> build;
  private final Pipeline input;

  RemoteJoinPipeline(
      FragmentExecutor executor, Join join, Scope scope, CompletableFuture<BuildSide> build) {
    this.executor = executor;
    this.join = join;
    this.scope = scope;
    this.build = build;
    exchange = (Exchange) join.left();
    exchangeId = FragmentAnalysis.getExchangeId(exchange, scope.rangeIndex);
    spec = executor.analysis.getLookupSpec(exchange);
    input = executor.prepare(exchange.input(), scope);
  }

  /** Returns the exchange of the requests, and the two of the fallback. */
  static List<ExchangeSpec> listExchanges(
      int id, LookupSpec spec, Domains domains, int sharerCount, WorkMeter meter) {
    Routing.Hash hash = spec.getRouting().hash();
    Join ownerJoin = spec.getOwnerJoin();
    List<Field> probeFields = domains.deriveFields(spec.getTaggedProbe());
    int[] keyIndexes = spec.getRoutingIndexes();
    List<Column> tag = List.of(ownerJoin.outputs().getLast());
    return List.of(
        new ExchangeSpec(id, probeFields, spec.getRouting(), keyIndexes, 0, meter),
        new ExchangeSpec(
            id + PROBE_ROWS_ID_OFFSET, probeFields, hash, keyIndexes, sharerCount, meter),
        new ExchangeSpec(
            id + JOINED_ROWS_ID_OFFSET,
            domains.deriveFields(ownerJoin),
            new Routing.Hash(
                tag, Routing.Owners.KEY_AS_TASK, hash.taskCount(), false, List.of(), false),
            Column.findIndexes(tag, ownerJoin.outputs()),
            sharerCount,
            meter));
  }

  /** Returns sinks of the build side's rows, which fill the owner's table with {@code builders}. */
  static List<BatchSink> wrapBuilders(
      FragmentExecutor executor, Join join, List<BatchSink> builders) {
    LookupSpec spec = executor.analysis.getLookupSpec((Exchange) join.left());
    return LaneSinks.wrapEach(
        builders, builder -> mapBatches(spec.createBuildMapper(executor.layout), builder));
  }

  @Override
  public void run(List<BatchSink> sinks) {
    BuildSide side = Futures.await(build);
    RequestExchange requests = executor.inputs.getExchanges().getRequestExchange(exchangeId);
    if (requests.voteOnStart(spec.supportsRequests(side))) {
      executor.inputs.getExchanges().skipExchange(exchangeId + PROBE_ROWS_ID_OFFSET);
      executor.inputs.getExchanges().skipExchange(exchangeId + JOINED_ROWS_ID_OFFSET);
      startServers(side, requests);
      sendKeys(requests, sinks);
    } else {
      sendRows(side, sinks);
    }
  }

  private void startServers(BuildSide side, RequestExchange requests) {
    executor.fork(
        () -> {
          executor.runLanes(
              _ ->
                  new LookupServer(spec, side, executor.context)
                      .serveRequests(requests, scope.task));
          side.release();
        });
  }

  private void sendKeys(RequestExchange requests, List<BatchSink> outputs) {
    long maxPoolBytes =
        spec.getRouting().maxPoolBytes() / executor.getLocalTaskCount() / executor.getLaneCount();
    double budgetFraction = feedsRepartition() ? SHARED_BUDGET_FRACTION : 1;
    var lane = new LookupSender.Lane(scope.task, executor.layout, budgetFraction, maxPoolBytes);
    UnaryOperator<BatchSink> senderFactory =
        sink -> LookupSender.create(spec, lane, createTopLimit(), requests, executor.context, sink);
    profileExchange(sinks -> input.run(LaneSinks.wrapEach(sinks, senderFactory)))
        .run(LaneSinks.wrapEach(outputs, sink -> new ReplyJoiner(spec, sink)));
  }

  /** Returns one lane's view of the limited sort that bounds the probe rows, or null. */
  private LookupSender.@Nullable TopLimit createTopLimit() {
    TopThreshold threshold = executor.analysis.getThreshold();
    Expression bound =
        threshold == null ? null : threshold.bounds.exchangeBounds().get(exchange.id());
    if (threshold == null || bound == null) {
      return null;
    }
    var filter = new ThresholdFilter(threshold, bound, exchange.outputs(), /* isNullable= */ true);
    int laneLimit = threshold.bounds.limit() / executor.getTaskCount() / executor.getLaneCount();
    return spec.retainsColumns(filter.getColumnIndexes())
        ? new LookupSender.TopLimit(filter, laneLimit)
        : null;
  }

  /** Such an exchange asks for its buffers only when a window is full and can no longer yield. */
  private boolean feedsRepartition() {
    return Plans.findNodes(executor.analysis.getRoot(), Exchange.class).stream()
        .filter(consumer -> consumer.routing() instanceof Routing.Hash)
        .flatMap(consumer -> Plans.listStreamingPath(consumer).stream())
        .anyMatch(node -> node instanceof Join source && source.id() == join.id());
  }

  private void sendRows(BuildSide side, List<BatchSink> outputs) {
    Pipeline probeRows =
        profileExchange(
            executor.exchangeRows(
                exchange,
                exchangeId + PROBE_ROWS_ID_OFFSET,
                scope,
                sinks -> input.run(LaneSinks.wrapEach(sinks, this::appendOriginTask))));
    UnaryOperator<BatchSink> splitterFactory =
        sink -> new BatchSplitter(executor.context.getBatchRowCount(), sink);
    Pipeline joinedRows =
        sinks ->
            probeRows.run(
                LaneSinks.wrapEach(
                    openProbers(side, LaneSinks.wrapEach(sinks, splitterFactory)),
                    prober -> mapBatches(spec.createProbeMapper(executor.layout), prober)));
    int returnId = exchangeId + JOINED_ROWS_ID_OFFSET;
    if (spec.getRouting().keepsPartitioning()) {
      joinedRows = executor.exchangeRows(join, returnId, scope, joinedRows);
    } else {
      executor.inputs.getExchanges().skipExchange(returnId);
    }
    int[] outputIndexes = IntStream.range(0, join.outputs().size()).toArray();
    joinedRows.run(
        LaneSinks.wrapEach(
            outputs, sink -> mapBatches(batch -> batch.selectColumns(outputIndexes), sink)));
  }

  private Pipeline profileExchange(Pipeline pipeline) {
    return executor.getProfiler(exchange).profilePipeline(scope.getRunCount(), () -> pipeline);
  }

  private List<BatchSink> openProbers(BuildSide side, List<BatchSink> sinks) {
    return executor.joins.openProbers(join, side, scope.getRanges(), sinks);
  }

  /** Returns a sink of the probe rows, which emits those of {@link LookupSpec#getOwnerJoin}. */
  private BatchSink appendOriginTask(BatchSink sink) {
    long[] tasks = new long[executor.context.getBatchRowCount()];
    Arrays.fill(tasks, scope.task);
    return mapBatches(batch -> batch.appendColumn(new LongVector(tasks, null)), sink);
  }

  private static BatchSink mapBatches(UnaryOperator<Batch> mapper, BatchSink sink) {
    return new ForwardingSink(sink) {
      @Override
      public void accept(Batch batch) {
        Batch mapped = mapper.apply(batch);
        if (mapped.rowCount() > 0) {
          downstream.accept(mapped);
        }
      }
    };
  }
}
