package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.join.JoinBuilder;
import dev.trivet.execution.join.JoinOperator;
import dev.trivet.execution.join.JoinSpec;
import dev.trivet.execution.pipeline.Scope.Level;
import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Routing;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts a join's build on its own thread, and puts its probe into the left input's pipeline. */
final class JoinPipelines {
  private final FragmentExecutor executor;

  JoinPipelines(FragmentExecutor executor) {
    this.executor = executor;
  }

  Pipeline prepare(Join join, Scope scope) {
    boolean isPerBucket = scope.level == Level.BUCKET;
    CompletableFuture<BuildSide> build;
    if (!join.isReplicated()) {
      build = scope.getBuild(join.id());
      Pipeline right = executor.prepare(join.right(), scope);
      executor.fork(() -> right.run(createBuilder(join, scope, build, 1)));
    } else if (isPerBucket) {
      build = scope.find(Level.NODE).getBuild(join.id());
    } else {
      build = startReplicatedBuild(join, scope);
    }
    Pipeline left = executor.prepare(join.left(), scope);
    return sink -> {
      Supplier<BatchSink> probe =
          () -> {
            BuildSide side = Futures.await(build);
            // Each bucket's probe ends a use of its own; the task's use ends after all buckets.
            side.retain(isPerBucket && join.isReplicated() ? 1 : 0);
            JoinSpec spec = executor.analysis.getJoinSpec(join);
            return new JoinOperator(spec, side, executor.context, executor.count(join.id(), sink));
          };
      // A bucket's scan is small, so it may read ahead while the bucket's tables are built.
      left.run(isPerBucket ? new DeferredSink(probe) : probe.get());
    };
  }

  /** Starts the task's part of a replicated build. The task must end one use of the result. */
  CompletableFuture<BuildSide> startReplicatedBuild(Join join, Scope taskScope) {
    Exchange broadcast = (Exchange) join.right();
    CompletableFuture<BuildSide> build = taskScope.find(Level.NODE).getBuild(join.id());
    Pipeline input = executor.prepare(broadcast.input(), taskScope);
    executor.fork(() -> input.run(executor.inputs.openSender(broadcast.id(), taskScope.task)));
    if (taskScope.isFirstTask()) {
      executor.fork(
          () -> {
            BatchSink builder = createBuilder(join, taskScope, build, executor.getLocalTaskCount());
            executor.receive(
                broadcast.id(),
                taskScope.task,
                executor.count(broadcast.id(), limitRows(join, builder)));
          });
    }
    return build;
  }

  private static BatchSink limitRows(Join join, BatchSink sink) {
    long maxRowCount = ((Routing.Broadcast) ((Exchange) join.right()).routing()).maxRowCount();
    return new ForwardingSink(sink) {
      private long rowCount;

      @Override
      public void accept(Batch batch) {
        rowCount += batch.rowCount();
        if (rowCount > maxRowCount) {
          throw new BroadcastLimitException(join.id());
        }
        downstream.accept(batch);
      }
    };
  }

  private BatchSink createBuilder(
      Join join, Scope scope, CompletableFuture<BuildSide> result, int userCount) {
    JoinBuilder builder =
        new JoinBuilder(
            executor.analysis.getJoinSpec(join),
            executor.context,
            side -> {
              side.retain(userCount - 1);
              result.complete(side);
            });
    return new RuntimeFilterSinks(executor, join, scope).wrap(builder);
  }

  /** Creates its sink, which may block, when the first batch or the end arrives. */
  private static final class DeferredSink implements BatchSink {
    private final Supplier<BatchSink> factory;
    private @Nullable BatchSink sink;

    DeferredSink(Supplier<BatchSink> factory) {
      this.factory = factory;
    }

    @Override
    public void accept(Batch batch) {
      getSink().accept(batch);
    }

    @Override
    public void finish() {
      getSink().finish();
    }

    @Override
    public boolean needsInput() {
      return sink == null || sink.needsInput();
    }

    private BatchSink getSink() {
      if (sink == null) {
        sink = factory.get();
      }
      return sink;
    }
  }
}
