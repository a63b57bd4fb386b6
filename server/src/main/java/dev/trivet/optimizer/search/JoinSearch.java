package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Chooses the order, build sides, distribution and boundaries of one join graph together, by
 * dynamic programming over the sets of its inputs. A strategy only restricts which pairs of sets
 * are joined.
 */
final class JoinSearch {
  private static final int MAX_EXHAUSTIVE_INPUT_COUNT = 12;

  /** Keeps planning near 100 ms. A graph with more pairs of joinable sets is ordered greedily. */
  private static final int MAX_PAIR_COUNT = 12_000;

  /** A set with this many times the rows of the greedy order's largest set is not searched. */
  private static final double MAX_ROW_COUNT_RATIO = 4;

  /** An unrestricted search does not build on a side that is this much larger than the other. */
  private static final double MAX_BUILD_TO_PROBE_RATIO = 4;

  /** A boundary with less in memory is planned as a disk boundary. */
  private static final double MIN_RESIDENT_FRACTION = 0.1;

  private final SearchContext context;
  private final Strategy strategy;
  private final JoinEstimator estimator;
  private final JoinGraph graph;
  private final JoinColumns columns;
  private final JoinConnectivity connectivity;
  private final List<List<Column>> outputKeyLists;

  /** See {@link ThresholdSelectivity}. */
  private final LongToDoubleFunction passFractions;

  /** Later operators can use a partitioning by one of {@code outputKeyLists}. */
  JoinSearch(
      SearchContext context,
      JoinEstimator estimator,
      List<List<Column>> outputKeyLists,
      LongToDoubleFunction passFractions) {
    this.passFractions = passFractions;
    this.outputKeyLists = outputKeyLists;
    this.context = context;
    this.estimator = estimator;
    strategy = context.settings().strategy();
    graph = estimator.getGraph();
    columns = new JoinColumns(estimator, new EarlyProjections(context, estimator));
    connectivity = new JoinConnectivity(graph);
  }

  /** Returns the graph's outputs, over the columns of the result of {@link #search}. */
  List<Expression> getOutputExpressions() {
    return columns.projections.getOutputExpressions();
  }

  /** Returns the join of all inputs, given each input's candidates. */
  JoinSet search(List<Frontier> inputFrontiers) {
    List<JoinSet> inputs =
        IntStream.range(0, inputFrontiers.size())
            .mapToObj(index -> addBoundaries(createInputSet(index, inputFrontiers.get(index))))
            .toList();
    GreedyJoinOrder greedy = new GreedyJoinOrder(estimator, connectivity, allowsBushyShapes());
    List<long[]> greedyPairs = greedy.choosePairs();
    List<long[]> pairs =
        inputs.size() <= MAX_EXHAUSTIVE_INPUT_COUNT
            ? enumeratePairs(computeMaxRowCount(greedy.estimateLargestRowCount(greedyPairs)))
            : List.of();
    if (pairs.isEmpty() || pairs.size() > MAX_PAIR_COUNT) {
      pairs = greedyPairs;
    }
    Map<Long, JoinSet> sets = new HashMap<>();
    inputs.forEach(input -> sets.put(input.mask(), input));
    for (int start = 0; start < pairs.size(); ) {
      JoinSet result = createSet(pairs.get(start)[0] | pairs.get(start)[1]);
      List<BitSet> laterKeyIds = findLaterKeyIds(result.mask());
      for (;
          start < pairs.size() && (pairs.get(start)[0] | pairs.get(start)[1]) == result.mask();
          start++) {
        joinPair(
            requireNonNull(sets.get(pairs.get(start)[0])),
            requireNonNull(sets.get(pairs.get(start)[1])),
            result,
            laterKeyIds);
      }
      sets.put(result.mask(), addBoundaries(result));
    }
    return requireNonNull(sets.get(graph.getFullMask()));
  }

  /** A committed output costs nothing to compute, so it may be useful at any size. */
  private double computeMaxRowCount(double greedyRowCount) {
    if (!context.finished().equals(FinishedFragments.NONE)) {
      return Double.POSITIVE_INFINITY;
    }
    return MAX_ROW_COUNT_RATIO * greedyRowCount;
  }

  /**
   * Returns every joinable pair of masks whose join has at most {@code maxRowCount} rows, grouped
   * by their union, and subsets before supersets.
   */
  private List<long[]> enumeratePairs(double maxRowCount) {
    List<long[]> pairs = new ArrayList<>();
    boolean[] reachable = new boolean[1 << graph.inputs().size()];
    for (int mask = 1; mask < reachable.length && pairs.size() <= MAX_PAIR_COUNT; mask++) {
      reachable[mask] = Integer.bitCount(mask) == 1;
      for (int left = (mask - 1) & mask; left > 0; left = (left - 1) & mask) {
        int right = mask ^ left;
        if (reachable[left]
            && reachable[right]
            && (left > right || graph.findDependentJoin(right) != null)
            && (allowsBushyShapes() || Integer.bitCount(left) == 1 || Integer.bitCount(right) == 1)
            && connectivity.canJoin(left, right)) {
          if (!reachable[mask] && estimator.estimateRowCount(mask) > maxRowCount) {
            break;
          }
          pairs.add(new long[] {left, right});
          reachable[mask] = true;
        }
      }
    }
    return reachable[reachable.length - 1] ? pairs : List.of();
  }

  private boolean allowsBushyShapes() {
    return (strategy == Strategy.MATERIALIZE_ALL || strategy == Strategy.BALANCED)
        && context.settings().allows(Optimization.BUSHY_JOINS);
  }

  private List<BitSet> findLaterKeyIds(long mask) {
    return PlanNodes.concat(
            new SharedKeys(context).findLaterJoinKeys(estimator, mask), outputKeyLists)
        .stream()
        .map(Distribution::getIds)
        .distinct()
        .toList();
  }

  private void joinPair(JoinSet left, JoinSet right, JoinSet result, List<BitSet> laterKeyIds) {
    JoinPair pair = new JoinPair(context, estimator, columns, left, right, result);
    boolean canBuildLeft = pair.canSwap() && permitsSides(right, left);
    if (canBuildLeft) {
      pair.offerCandidates(true, laterKeyIds, passFractions.applyAsDouble(right.mask()));
    }
    if (!canBuildLeft
        || permitsSides(left, right)
        || (graph.findDependentJoin(right.mask()) != null && allowsBushyShapes())) {
      pair.offerCandidates(false, laterKeyIds, passFractions.applyAsDouble(left.mask()));
    }
  }

  private boolean permitsSides(JoinSet probe, JoinSet build) {
    if (!build.isSingleInput() && !context.settings().allows(Optimization.BUSHY_JOINS)) {
      return false;
    }
    return switch (strategy) {
      case LEFT_DEEP -> probe.isSingleInput();
      case RIGHT_DEEP, SEGMENTED_BY_MEMORY -> build.isSingleInput();
      case BALANCED, MATERIALIZE_ALL ->
          build.size().getTableBytes() <= MAX_BUILD_TO_PROBE_RATIO * probe.size().getTableBytes();
    };
  }

  /** Adds the candidates that end a fragment after this set's last operator. */
  private JoinSet addBoundaries(JoinSet set) {
    Candidate committed = context.finished().findOutput(graph, set);
    if (committed != null) {
      set.frontier().add(committed);
    }
    Frontier frontier = set.frontier().trim();
    if (strategy == Strategy.MATERIALIZE_ALL
        && set.mask() != graph.getFullMask()
        && !set.isSingleInput()) {
      return set.withFrontier(frontier.map(candidate -> candidate.materialize(0)));
    }
    if (strategy != Strategy.BALANCED
        || !context.settings().allows(Optimization.STORED_BOUNDARIES)) {
      return set;
    }
    List<Candidate> boundaries = new ArrayList<>();
    for (Candidate candidate : frontier.getCandidates()) {
      if (candidate.cost().peakBytes() > context.getMemoryPressureBytes()) {
        boundaries.add(candidate.materialize(0));
        double residentFraction = candidate.findResidentFraction(context.model());
        if (residentFraction >= MIN_RESIDENT_FRACTION) {
          boundaries.add(candidate.materialize(residentFraction));
        }
      }
    }
    if (!boundaries.isEmpty()) {
      boundaries.forEach(frontier::add);
      frontier.trim();
    }
    return set;
  }

  private JoinSet createInputSet(int index, Frontier frontier) {
    JoinSet set = createSet(1L << index);
    return set.withFrontier(
        frontier.map(
            candidate ->
                candidate.addOperator(
                    input ->
                        PlanNodes.defineColumns(
                            input, set.columns(), columns.projections.getDefinitions()),
                    set.size(),
                    candidate
                        .distribution()
                        .mapKeys(columns::addEqualIds)
                        .retainIfUseful(set.columnIds()),
                    0)));
  }

  private JoinSet createSet(long mask) {
    List<Column> carried = columns.getCarriedColumns(mask);
    return new JoinSet(
        mask,
        carried,
        Distribution.getIds(carried),
        estimator.estimateSize(mask, carried),
        new Frontier(context));
  }
}
