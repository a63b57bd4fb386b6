package dev.trivet.optimizer.search;

import dev.trivet.columnar.Field;
import dev.trivet.optimizer.Prediction;
import dev.trivet.optimizer.Prediction.Boundary;
import dev.trivet.optimizer.Prediction.Segment;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.RowCountCorrection;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns chosen candidates into fragments, and records what is predicted for each segment. */
final class PlanBuilder {
  /**
   * By default an output is mirrored if that costs at most this part of the time to recompute it.
   */
  private static final double MAX_MIRROR_COST_FRACTION = 0.02;

  private static final double MIN_MIRRORED_SECONDS = 5;
  private static final double FULL_MEMORY_FRACTION = 0.999;

  /** A broadcast is abandoned once it takes this part of the planned time, or exceeds memory. */
  private static final double MAX_BROADCAST_TIME_FRACTION = 0.25;

  private static final double MIN_BROADCAST_EXCESS = 8;
  private static final double MIN_BROADCAST_LIMIT = 2000;

  private final SearchContext context;
  private final Map<Integer, RowCountCorrection> corrections = new HashMap<>();
  private final List<Fragment> fragments = new ArrayList<>();
  private final List<Segment> segments = new ArrayList<>();
  private final Map<Integer, Double> rowCounts = new HashMap<>();
  private final List<List<Double>> operatorRowCounts = new ArrayList<>();
  private final NodeEstimates estimates = new NodeEstimates();
  private final PlanTrace trace;
  private int nextNodeId;
  private double sharedSeconds;
  private double sharedPeakBytes;
  private double sharedResidentBytes;

  /** What has been built of one segment. */
  private static final class SegmentState {
    private final List<Segment> fragmentSegments;
    private int joinCount;
    private Work nestedWork = Work.NONE;

    SegmentState(List<Segment> fragmentSegments) {
      this.fragmentSegments = fragmentSegments;
    }
  }

  /**
   * Where a step is built.
   *
   * @param passFraction the part of its rows that the runtime filters of later joins leave
   */
  private record Position(SegmentState segment, boolean insidePerBucket, double passFraction) {}

  PlanBuilder(SearchContext context) {
    this.context = context;
    FinishedFragments finished = context.finished();
    trace = new PlanTrace(context);
    fragments.addAll(finished.fragments());
    segments.addAll(finished.prediction().segments());
    rowCounts.putAll(finished.prediction().rowCounts());
    operatorRowCounts.addAll(finished.prediction().operatorRowCounts());
    corrections.putAll(finished.corrections());
    nextNodeId = rowCounts.size() + 1;
  }

  PlanTrace getTrace() {
    return trace;
  }

  /** Adds the fragment that {@code materialized} reads, whose cost no other candidate includes. */
  ReadOutput addSharedFragment(Candidate materialized) {
    sharedSeconds += materialized.cost().past().fragmentSeconds();
    sharedPeakBytes = Math.max(sharedPeakBytes, materialized.cost().past().fragmentPeakBytes());
    sharedResidentBytes += materialized.cost().heldBytes();
    trace.roots.add(materialized);
    return addStoredFragment(materialized);
  }

  /** Adds the last fragment, and returns all of them in order of execution. */
  List<Fragment> finish(Candidate result) {
    trace.roots.add(result);
    addFragment(result, Work.NONE, 1, false, Boundary.RESULT);
    new SharedFragments(fragments, trace.sharedIds).checkSingleEvaluation(fragments.getLast().id());
    return List.copyOf(fragments);
  }

  Prediction createPrediction(Candidate result, double deliverySeconds) {
    return new Prediction(
        sharedSeconds + result.cost().getSeconds() + deliverySeconds,
        List.copyOf(segments),
        Map.copyOf(rowCounts),
        List.copyOf(operatorRowCounts),
        segments.stream()
            .map(Segment::work)
            .mapToDouble(context.model()::getNominalCpuSeconds)
            .sum(),
        spills(result));
  }

  Map<Integer, RowCountCorrection> getCorrections() {
    return corrections;
  }

  double getPeakBytes(Candidate result) {
    return Math.max(sharedPeakBytes, result.cost().getQueryPeakBytes() + sharedResidentBytes);
  }

  /** An aggregate or a sort spills exactly when it is planned with all the memory that is left. */
  private boolean spills(Candidate result) {
    return getPeakBytes(result) >= FULL_MEMORY_FRACTION * context.model().getMemoryLimitBytes()
        || trace.joins.values().stream()
            .anyMatch(join -> join.maxResidentBytes() != Join.NO_MEMORY_LIMIT);
  }

  private ReadOutput addStoredFragment(Candidate materialized) {
    Step.Materialize step = (Step.Materialize) materialized.step();
    double residentFraction = step.residentFraction();
    Boundary boundary =
        residentFraction == 0
            ? Boundary.DISK
            : residentFraction == 1 ? Boundary.MEMORY : Boundary.HYBRID;
    Fragment fragment =
        addFragment(
            step.input(), step.writeWork(), residentFraction, shouldMirror(step.input()), boundary);
    ReadOutput read =
        new ReadOutput(
            fragment.id(),
            fragment.root().outputs(),
            Domains.getFields(fragment.root()).stream().map(Field::domain).toList());
    trace.storedOutputs.put(step, new FinishedFragments.StoredInput(read, materialized));
    return read;
  }

  private boolean shouldMirror(Candidate output) {
    double seconds = output.cost().getSeconds();
    double mirrorSeconds =
        CostModel.getFileWork(output.size(), output.getTasks()).getElapsedSeconds();
    return !context.model().getEveryWorker().isSingle()
        && switch (context.settings().mirrorOutputs()) {
          case ON -> true;
          case OFF -> false;
          case AUTO ->
              seconds >= MIN_MIRRORED_SECONDS
                  && mirrorSeconds <= MAX_MIRROR_COST_FRACTION * seconds;
        };
  }

  private Fragment addFragment(
      Candidate output,
      Work writeWork,
      double residentFraction,
      boolean mirrored,
      Boundary boundary) {
    SegmentState state = new SegmentState(new ArrayList<>());
    PlanNode root = build(output, new Position(state, false, 1));
    operatorRowCounts.add(estimates.listRowCounts(root));
    if (context.usesRuntimeFilters()) {
      root = new RuntimeFilterPlacer(context, trace.joins).placeFilters(root);
    }
    state.nestedWork = state.nestedWork.add(writeWork.multiply(-1));
    addSegment(state, output, Segment.NO_JOIN, boundary);
    // Fragments that this one reads were added while it was built, so its id is known only now.

    Fragment fragment =
        new Fragment(
            fragments.size(), root, residentFraction, mirrored, context.usesTopThresholds());
    fragments.add(fragment);

    state.fragmentSegments.forEach(segment -> segments.add(segment.withFragmentId(fragment.id())));
    return fragment;
  }

  private static void addSegment(
      SegmentState state, Candidate output, int consumerJoinId, Boundary boundary) {
    Work work = output.cost().getFragmentWork().add(state.nestedWork.multiply(-1));
    RowSize size = output.size();
    state.fragmentSegments.add(
        new Segment(
            0,
            consumerJoinId,
            state.joinCount,
            boundary,
            work,
            size.rowCount(),
            size.getEncodedBytes()));
  }

  private PlanNode build(Candidate candidate, Position position) {
    PlanNode node = buildStep(candidate, position);
    estimates.setRowCount(node, candidate.size().rowCount() * position.passFraction());
    return node;
  }

  private PlanNode buildStep(Candidate candidate, Position position) {
    boolean perBucket =
        (candidate.step() instanceof Step.Operator operator && operator.perBucket())
            || (candidate.step() instanceof Step.HashJoin join && join.perBucket());
    if (perBucket && !position.insidePerBucket()) {
      return new PerBucket(
          build(candidate, new Position(position.segment(), true, position.passFraction())),
          BucketGroups.chooseGroupSize(context, candidate));
    }
    return switch (candidate.step()) {
      case Step.Source source -> source.node();
      case Step.Operator operator -> operator.factory().apply(build(operator.input(), position));
      case Step.Materialize _ -> addStoredFragment(candidate);
      case Step.HashJoin join -> buildJoin(candidate, join, position);
      case Step.Concatenate union ->
          new Union(
              union.inputs().stream().map(input -> build(input, position)).toList(),
              union.outputs());
      case Step.Transfer transfer -> {
        PlanNode input =
            build(
                transfer.input(), new Position(position.segment(), false, position.passFraction()));
        yield new Exchange(allocateNodeId(candidate, position), input, transfer.routing());
      }
    };
  }

  private PlanNode buildJoin(Candidate candidate, Step.HashJoin step, Position position) {
    JoinProblem problem = step.problem();
    int id = allocateNodeId(candidate, position);
    trace.joins.put(id, step);
    position.segment().joinCount++;
    double passFraction =
        position.passFraction() * (step.globalFilter() ? problem.matchFraction() : 1);
    PlanNode probe =
        build(
            step.probe(),
            new Position(position.segment(), position.insidePerBucket(), passFraction));
    SegmentState buildSegment = new SegmentState(position.segment().fragmentSegments);
    PlanNode build = build(step.build(), new Position(buildSegment, position.insidePerBucket(), 1));
    if (buildSegment.joinCount > 0) {
      addSegment(buildSegment, step.build(), id, Boundary.MEMORY);
      position.segment().nestedWork =
          position.segment().nestedWork.add(step.build().cost().getFragmentWork());
    }
    if (context.limitsBroadcasts()
        && !problem.keys().isEmpty()
        && build instanceof Exchange exchange
        && exchange.routing() instanceof Routing.Broadcast broadcast) {
      Routing limited =
          new Routing.Broadcast(
              broadcast.estimatedBytes(), limitBroadcast(id, step, candidate.cost().getSeconds()));
      build = new Exchange(exchange.id(), exchange.input(), limited);
    }
    List<JoinKey> keys =
        problem.keys().stream()
            .map(key -> new JoinKey(key.probe().column(), key.build().column(), key.nullSafe()))
            .toList();
    return new Join(
        id,
        problem.type(),
        probe,
        build,
        keys,
        Expressions.combineConjuncts(problem.residual()),
        problem.outputs(),
        problem.mark(),
        List.of(),
        step.maxResidentBytes(),
        problem.indexChoice().indexes());
  }

  /** Returns the row count at which planning again costs less than replicating the rest. */
  private long limitBroadcast(int joinId, Step.HashJoin step, double plannedSeconds) {
    RowSize size = step.build().size();
    // A restart loses whatever finished before the first row was sent.
    double maxSeconds =
        MAX_BROADCAST_TIME_FRACTION * plannedSeconds
            + sharedSeconds
            + step.build().cost().past().getSeconds();
    double timeRatio = maxSeconds / context.model().getBroadcastWork(size).getElapsedSeconds();
    double memoryRatio = context.model().getMemoryLimitBytes() / size.getTableBytes();
    double maxRowCount =
        Math.max(
            MIN_BROADCAST_LIMIT,
            size.rowCount() * Math.max(MIN_BROADCAST_EXCESS, Math.min(timeRatio, memoryRatio)));
    // The run shows only a lower bound of the row count.

    Set<PlanNode> inputs =
        step.problem().estimator().getGraph().identifyInputs(step.problem().buildMask());
    corrections.put(
        joinId, new RowCountCorrection(inputs, inputs, MIN_BROADCAST_EXCESS * maxRowCount, true));
    return (long) maxRowCount;
  }

  private int allocateNodeId(Candidate candidate, Position position) {
    rowCounts.put(nextNodeId, candidate.size().rowCount() * position.passFraction());
    return nextNodeId++;
  }
}
