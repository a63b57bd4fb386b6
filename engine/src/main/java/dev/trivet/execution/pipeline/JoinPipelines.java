package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.exchange.SecondOwners;
import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.join.JoinBuilder;
import dev.trivet.execution.join.ProbeGroup;
import dev.trivet.execution.pipeline.Scope.Level;
import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Starts a join's build on its own threads, and puts its probe into the left input's pipeline. */
final class JoinPipelines {
  private final FragmentExecutor executor;
  private final JoinChains chains;

  JoinPipelines(FragmentExecutor executor) {
    this.executor = executor;
    chains = new JoinChains(executor.analysis, executor.context.getChoices());
  }

  Pipeline prepare(Join join, Scope scope) {
    boolean isPerBucket = scope.level == Level.BUCKET;
    CompletableFuture<BuildSide> build;
    if (!join.isReplicated()) {
      build = startPartitionedBuild(join, scope);
    } else if (isPerBucket) {
      build = scope.find(Level.NODE).getBuild(join.id());
    } else {
      build = startReplicatedBuild(join, scope);
    }
    RangeSequence ranges = scope.getRanges();
    ranges.addBuild(build);
    if (join.isRemote()) {
      return new RemoteJoinPipeline(executor, join, scope, build);
    }
    Pipeline left = executor.prepare(join.left(), scope);
    return sinks ->
        left.run(
            isPerBucket
                ? openBucketProbers(join, build, sinks)
                : openProbers(join, Futures.await(build), ranges, sinks));
  }

  /** Does not wait, so that a bucket's scan reads ahead while the bucket's tables are built. */
  private List<BatchSink> openBucketProbers(
      Join join, CompletableFuture<BuildSide> build, List<BatchSink> sinks) {
    CompletableFuture<ProbeGroup> group =
        build.thenApply(
            side -> {
              // Each bucket's probe ends a use of its own; the loop's use ends after all buckets.
              side.retain(join.isReplicated() ? 1 : 0);
              return createGroup(join, side);
            });
    return LaneSinks.wrapEach(
        sinks, sink -> new DeferredSink(() -> Futures.await(group).openProber(sink)));
  }

  List<BatchSink> openProbers(
      Join join, BuildSide side, RangeSequence ranges, List<BatchSink> sinks) {
    if (!ranges.sharesProbe(side)) {
      return LaneSinks.wrapEach(sinks, createGroup(join, side)::openProber);
    }
    SharedProbe probe =
        ranges.getSharedProbe(
            join.id(),
            () -> {
              side.retain(1);
              return new SharedProbe(createGroup(join, side), sinks.size(), ranges.rangeCount);
            });
    side.release();
    return probe.openProbers(sinks);
  }

  private ProbeGroup createGroup(Join join, BuildSide side) {
    return new ProbeGroup(
        side.getSpec(),
        side,
        executor.context,
        new LaneTeam(executor.getLaneCount()),
        chains.findLink(join));
  }

  /** Starts a build in the first range. Each range must end one use of the result. */
  private CompletableFuture<BuildSide> startPartitionedBuild(Join join, Scope scope) {
    Scope owner = scope.level == Level.RANGE ? scope.find(Level.TASK) : scope;
    CompletableFuture<BuildSide> build = owner.getBuild(join.id());
    if (scope.rangeIndex == 0) {
      Pipeline rows = executor.prepare(join.right(), owner);
      Pipeline right =
          executor.analysis.copiesBuild(join)
              ? executor.exchangeRows(join, join.id(), owner, rows)
              : rows;
      BuildSide reused = tryReuseTable(join, scope, build);
      executor.fork(
          executor.getProfiler(join).sinkMeter,
          () ->
              right.run(
                  reused == null
                      ? createBuilders(join, owner, build, scope.getRangeCount())
                      : skipBuild(reused, build)));
    }
    return build;
  }

  /**
   * Local scans stop at once, but exchanges still send to the tasks that build. The probe waits for
   * them, since they hold the buffers that its own exchanges need.
   */
  private List<BatchSink> skipBuild(BuildSide table, CompletableFuture<BuildSide> build) {
    return LaneSinks.runAfterFinish(
        LaneSinks.createFullSinks(executor.getLaneCount()), () -> build.complete(table));
  }

  /**
   * Returns the previous attempt's table or null, and offers {@code build} to the next. A runtime
   * filter needs the rows, and the owners of a small or striped exchange may change with the number
   * of tasks.
   */
  private @Nullable BuildSide tryReuseTable(
      Join join, Scope scope, CompletableFuture<BuildSide> build) {
    if (scope.level != Level.RANGE
        || !join.runtimeFilters().isEmpty()
        || executor.analysis.copiesBuild(join)
        || Plans.findNodes(join.right(), Exchange.class).stream()
            .anyMatch(
                exchange ->
                    executor.analysis.getSecondOwnerRole(exchange) != SecondOwners.Role.NONE)
        || Plans.findNodes(join.right(), Exchange.class).stream()
            .anyMatch(
                exchange ->
                    exchange.routing() instanceof Routing.Hash hash
                        && (hash.owners() == Routing.Owners.FIRST_TASKS
                            || !hash.stripeDomains().isEmpty()))) {
      return null;
    }
    Checkpoints checkpoints = executor.inputs.getCheckpoints();
    var _ = build.thenAccept(side -> checkpoints.offerTable(join.id(), scope.task, side));
    BuildSide table =
        checkpoints.takeTable(join.id(), scope.task, executor.context.createReservation());
    if (table != null) {
      table.retain(scope.getRangeCount() - 1);
    }
    return table;
  }

  /** Like {@link #startPartitionedBuild}, for the task's part of a replicated build. */
  CompletableFuture<BuildSide> startReplicatedBuild(Join join, Scope scope) {
    Exchange broadcast = (Exchange) join.right();
    CompletableFuture<BuildSide> build = scope.find(Level.NODE).getBuild(join.id());
    if (scope.rangeIndex > 0) {
      return build;
    }
    Scope taskScope = scope.find(Level.TASK);
    Pipeline rows =
        executor.analysis.isLocalBroadcast(broadcast)
            ? prepareLocalBroadcast(broadcast, taskScope)
            : startBroadcast(broadcast, taskScope);
    if (taskScope.isFirstTask()) {
      Pipeline receiver = executor.getProfiler(broadcast).profilePipeline(1, () -> rows);
      int userCount = executor.getLocalTaskCount() * scope.getRangeCount();
      executor.fork(
          executor.getProfiler(join).sinkMeter,
          () -> receiver.run(limitRows(join, createBuilders(join, taskScope, build, userCount))));
    }
    return build;
  }

  /** Starts sending the task's rows. Returns the rows of all tasks, which the first task runs. */
  private Pipeline startBroadcast(Exchange broadcast, Scope taskScope) {
    Pipeline input = executor.prepare(broadcast.input(), taskScope);
    executor.fork(
        executor.getProfiler(broadcast).sinkMeter,
        () -> input.run(executor.inputs.openSenders(broadcast.id(), taskScope.task)));
    return sinks ->
        executor.drainReaders(executor.inputs.openReceivers(broadcast.id(), taskScope.task), sinks);
  }

  /** Like {@link #startBroadcast}, for rows that the node's first task computes alone. */
  private Pipeline prepareLocalBroadcast(Exchange broadcast, Scope taskScope) {
    Pipeline input = executor.prepare(broadcast.input(), taskScope.enterTableCopy(new int[0]));
    if (!taskScope.isFirstTask()) {
      // Each task ends one use of the input's own hash tables, although it scans no row.
      executor.fork(() -> input.run(LaneSinks.createFullSinks(executor.getLaneCount())));
    } else if (taskScope.task > 0) {
      // The coordinator sums the workers' counters, so only one of them counts these rows.
      Plans.listProbePath(broadcast.input())
          .forEach(node -> executor.getProfiler(node).ignoreRows());
    }
    return input;
  }

  private static List<BatchSink> limitRows(Join join, List<BatchSink> sinks) {
    long maxRowCount = ((Routing.Broadcast) ((Exchange) join.right()).routing()).maxRowCount();
    AtomicLong rowCount = new AtomicLong();
    return LaneSinks.wrapEach(
        sinks,
        sink ->
            new ForwardingSink(sink) {
              @Override
              public void accept(Batch batch) {
                if (rowCount.addAndGet(batch.rowCount()) > maxRowCount) {
                  throw new BroadcastLimitException(join.id());
                }
                downstream.accept(batch);
              }
            });
  }

  private List<BatchSink> createBuilders(
      Join join, Scope scope, CompletableFuture<BuildSide> result, int userCount) {
    List<BatchSink> builders =
        JoinBuilder.create(
            executor.analysis.getJoinSpec(join),
            executor.context,
            executor.getLaneCount(),
            side -> {
              side.retain(userCount - 1);
              result.complete(side);
            });
    return new RuntimeFilterSinks(executor, join, scope)
        .wrap(
            join.isRemote() ? RemoteJoinPipeline.wrapBuilders(executor, join, builders) : builders);
  }
}
