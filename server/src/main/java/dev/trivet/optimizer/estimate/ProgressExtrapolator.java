package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.estimate.Observation.Part;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.plan.TaskLayout;
import dev.trivet.plan.TopBounds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Extrapolates a running fragment's row counts by the progress of the scans that feed them. */
public final class ProgressExtrapolator {
  /** Limits how far the first rows of a scan are extrapolated. */
  private static final double MIN_FRACTION = 0.02;

  /** A lookup answers frequent and NULL keys first, so fewer of its rows are a biased sample. */
  private static final double MIN_ANSWERED_FRACTION = 0.95;

  /** So many rows on each task show that the rows read so far are not all without a match. */
  private static final long MIN_MATCHED_TASK_ROW_COUNT = 2048;

  /** With fewer rows, those that are still inside a pipeline's operators are not negligible. */
  private static final long MIN_REPRESENTATIVE_TASK_ROW_COUNT = 16_384;

  /**
   * A node's output so far.
   *
   * @param fraction the part of the final rows that {@code rowCount} is; at most that unless {@code
   *     isReliable}
   */
  private record Output(double rowCount, double fraction, boolean isReliable) {}

  private final Optional<TopBounds> topBounds;
  private final TaskLayout layout;
  private final FragmentProgress progress;
  private final ToLongFunction<Scan> tableRowCounts;
  private final IdentityHashMap<PlanNode, Output> outputs = new IdentityHashMap<>();
  private final Set<PlanNode> copyScans = Collections.newSetFromMap(new IdentityHashMap<>());
  private int nextNodeIndex;
  private int nextScanIndex;

  private ProgressExtrapolator(
      Fragment fragment,
      TaskLayout layout,
      FragmentProgress progress,
      ToLongFunction<Scan> tableRowCounts) {
    topBounds = fragment.findTopBounds();
    this.layout = layout;
    this.progress = progress;
    this.tableRowCounts = tableRowCounts;
  }

  /** Returns what {@code progress} shows about the output and the joins of {@code fragment}. */
  public static List<Observation> extrapolate(
      Fragment fragment,
      TaskLayout layout,
      FragmentProgress progress,
      ToLongFunction<Scan> tableRowCounts) {
    PlanNode root = fragment.root();
    ProgressExtrapolator extrapolator =
        new ProgressExtrapolator(fragment, layout, progress, tableRowCounts);
    extrapolator.addOutputs(root, false);
    List<Observation> observations = new ArrayList<>();
    observations.add(extrapolator.observe(0, Part.FRAGMENT_OUTPUT, root));
    for (Join join : Plans.findNodes(root, Join.class)) {
      observations.add(extrapolator.observe(join.id(), Part.PROBE, join.left()));
      observations.add(extrapolator.observe(join.id(), Part.BUILD, join.right()));
      observations.add(extrapolator.observe(join.id(), Part.JOIN_OUTPUT, join));
    }
    return observations;
  }

  /** An exchange's rows are counted where they enter it: earlier, and not once for each worker. */
  private Observation observe(int joinId, Part part, PlanNode node) {
    Output output = getOutput(node instanceof Exchange exchange ? exchange.input() : node);
    // Buckets are sorted, so less than one on each task may hold none of the matching rows.
    double minFraction =
        output.rowCount >= (double) MIN_MATCHED_TASK_ROW_COUNT * layout.getTaskCount()
            ? MIN_FRACTION
            : Math.clamp(
                (double) layout.getTaskCount() / layout.scanTasks().length, MIN_FRACTION, 1);
    return new Observation(
        joinId,
        part,
        output.rowCount / Math.max(MIN_FRACTION, output.fraction),
        !output.isReliable
            || output.fraction < minFraction
            || hasOuterFilter(node)
            || topBounds.filter(top -> top.affects(node)).isPresent());
  }

  /** Visits the nodes in the order of {@link FragmentProgress}. */
  private void addOutputs(PlanNode node, boolean isPerBucket) {
    int index = nextNodeIndex++;
    if (node instanceof Exchange(int _, PlanNode input, Routing.Broadcast broadcast)
        && broadcast.isLocal()) {
      copyScans.add(Plans.listProbePath(input).getLast());
    }
    for (PlanNode child : node.children()) {
      addOutputs(child, node instanceof PerBucket || (isPerBucket && !(node instanceof Exchange)));
    }
    Output output = computeOutput(node, (double) progress.rowCounts()[index]);
    int instanceCount = isPerBucket ? layout.scanTasks().length : layout.getTaskCount();
    outputs.put(
        node,
        progress.finishCounts()[index] == instanceCount
            ? new Output(output.rowCount, 1, true)
            : output);
  }

  private Output computeOutput(PlanNode node, double rowCount) {
    return switch (node) {
      case Scan scan -> {
        int index = nextScanIndex++;
        // A table copy has no pages whose counts would show the scan's progress.
        yield copyScans.contains(scan)
            ? new Output(rowCount, 1, false)
            : new Output(
                rowCount,
                progress.getScanFraction(index, tableRowCounts.applyAsLong(scan)),
                isRepresentative((double) progress.readRowCounts()[index]));
      }
      case Exchange exchange when exchange.routing() instanceof Routing.Lookup -> {
        Output sent = getOutput(exchange.input());
        yield new Output(
            rowCount,
            sent.fraction,
            sent.isReliable
                && isRepresentative(rowCount)
                && rowCount >= MIN_ANSWERED_FRACTION * sent.rowCount);
      }
      case Exchange exchange -> {
        Output sent = getOutput(exchange.input());
        yield new Output(
            rowCount,
            sent.fraction * Math.min(1, (rowCount + 1) / (sent.rowCount + 1)),
            sent.isReliable && isRepresentative(rowCount));
      }
      case Filter _, Project _, PerBucket _ -> followInput(node, rowCount, true);
      case Join join ->
          followInput(
              node,
              rowCount,
              !join.type().tracksRightMatches() && hasPassedJoin(getOutput(join.left())));
      case Unary _ -> followInput(node, rowCount, false);
      default -> new Output(rowCount, 1, false);
    };
  }

  /** {@code isStreaming} says whether {@code node} emits the results of a row when it arrives. */
  private Output followInput(PlanNode node, double rowCount, boolean isStreaming) {
    Output input = getOutput(node.children().getFirst());
    return new Output(rowCount, input.fraction, input.isReliable && isStreaming);
  }

  /** A probe side that is complete and small may still wait for the hash table, in one batch. */
  private boolean hasPassedJoin(Output probe) {
    return probe.fraction < 1 || isRepresentative(probe.rowCount);
  }

  private boolean isRepresentative(double rowCount) {
    return rowCount >= (double) MIN_REPRESENTATIVE_TASK_ROW_COUNT * layout.getTaskCount();
  }

  private Output getOutput(PlanNode node) {
    return requireNonNull(outputs.get(node));
  }

  /** Returns whether a join outside {@code node} drops some of its rows by a runtime filter. */
  private static boolean hasOuterFilter(PlanNode node) {
    Set<Integer> ownFilterIds =
        Plans.findNodes(node, Join.class).stream()
            .flatMap(join -> join.runtimeFilters().stream())
            .map(RuntimeFilter::id)
            .collect(Collectors.toSet());
    return Plans.findNodes(node, Scan.class).stream()
        .flatMap(scan -> scan.runtimeFilters().stream())
        .anyMatch(target -> !ownFilterIds.contains(target.id()));
  }
}
