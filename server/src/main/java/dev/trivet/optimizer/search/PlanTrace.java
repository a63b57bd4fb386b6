package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.Prediction;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.Observation;
import dev.trivet.optimizer.estimate.RowCountCorrection;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.search.FinishedFragments.JoinedInputs;
import dev.trivet.optimizer.search.FinishedFragments.StoredInput;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Shared;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Connects a built plan to the candidates that it came from, so that a run can revise it. */
public final class PlanTrace {
  /** An estimate within this factor of the observed rows is not worth another search. */
  static final double MIN_ERROR_FACTOR = 3;

  /** Added to both row counts in that comparison, so that a handful of rows is no error. */
  private static final double ROW_COUNT_SLACK = 10;

  /** A set of a join graph's inputs, and the step that emits its rows before any exchange. */
  private record Relation(JoinEstimator estimator, long mask, Step source) {
    static Relation ofSide(JoinProblem problem, long mask, Candidate side) {
      return new Relation(problem.estimator(), mask, side.skipTransfer().step());
    }

    /** Returns the inputs that the keys of the last join read, or else all. */
    long findKeyMask() {
      Step last = source instanceof Step.Materialize stored ? stored.input().step() : source;
      if (!(last instanceof Step.HashJoin join)
          || Long.bitCount(mask) == 1
          || join.problem().keys().isEmpty()) {
        return mask;
      }
      List<Expression> operands =
          join.problem().keys().stream()
              .flatMap(key -> Stream.of(key.probe().definition(), key.build().definition()))
              .toList();
      return estimator.getGraph().getMask(PlanNodes.findColumns(operands));
    }
  }

  final Map<Integer, Step.HashJoin> joins = new HashMap<>();
  final Map<Integer, StoredInput> sharedOutputs;

  /** See {@link FinishedFragments#sharedIds}. */
  final Map<Integer, Integer> sharedIds;

  /** The output of each {@link Step.Materialize}. */
  final IdentityHashMap<Step, StoredInput> storedOutputs = new IdentityHashMap<>();

  /** The candidates of the shared inputs and of the result, which hold all that must still run. */
  final List<Candidate> roots = new ArrayList<>();

  private final SearchContext context;

  PlanTrace(SearchContext context) {
    this.context = context;
    sharedOutputs = new HashMap<>(context.finished().sharedOutputs());
    sharedIds = new HashMap<>(context.finished().sharedIds());
  }

  /** Returns all that {@code observations} show, or nothing if the estimates are close to it. */
  public List<RowCountCorrection> findCorrections(int fragmentId, List<Observation> observations) {
    List<RowCountCorrection> corrections = new ArrayList<>();
    boolean hasError = false;
    for (Observation observation : observations) {
      for (Relation relation : findRelations(fragmentId, observation)) {
        JoinEstimator current = context.estimator().findCounterpart(relation.estimator);
        RowCountCorrection correction =
            new RowCountCorrection(
                current.getGraph().identifyInputs(relation.mask),
                current.getGraph().identifyInputs(relation.findKeyMask()),
                observation.rowCount(),
                observation.isLowerBound());
        double estimate = current.estimateRowCount(relation.mask);
        double ratio =
            (correction.correct(estimate) + ROW_COUNT_SLACK) / (estimate + ROW_COUNT_SLACK);
        hasError |= Math.max(ratio, 1 / ratio) >= MIN_ERROR_FACTOR;
        corrections.add(correction);
      }
    }
    return hasError ? corrections : List.of();
  }

  /** Predicts the time that follows the committed fragments, with the current estimates. */
  public double predictRemainingSeconds(Set<Integer> committedIds) {
    PlanRepricer repricer =
        new PlanRepricer(context, step -> committedIds.contains(getFragmentId(step)));
    return roots.stream().mapToDouble(root -> repricer.reprice(root).cost().getSeconds()).sum();
  }

  /** Returns what a revision of {@code plan} can keep, given at least one committed fragment. */
  public FinishedFragments keepFragments(PlanSearch.Result plan, Set<Integer> committedIds) {
    int keptCount = Collections.max(committedIds) + 1;
    Prediction prediction = plan.prediction();
    Set<Integer> reusableIds = findReusableIds(plan.plan().fragments(), committedIds);
    Map<Integer, Integer> keptSharedIds = new HashMap<>(sharedIds);
    keptSharedIds.keySet().removeIf(fragmentId -> fragmentId >= keptCount);
    return new FinishedFragments(
        plan.plan().fragments().subList(0, keptCount),
        new Prediction(
            0,
            prediction.segments().stream().filter(s -> s.fragmentId() < keptCount).toList(),
            prediction.rowCounts(),
            prediction.operatorRowCounts().subList(0, keptCount),
            0,
            false),
        plan.corrections(),
        selectCommitted(findJoinOutputs(), reusableIds),
        selectCommitted(sharedOutputs, reusableIds),
        keptSharedIds);
  }

  private Set<Integer> findReusableIds(List<Fragment> fragments, Set<Integer> committedIds) {
    SharedFragments shared = new SharedFragments(fragments, sharedIds);
    Set<Integer> committedSharedIds =
        selectCommitted(sharedOutputs, committedIds).values().stream()
            .map(stored -> stored.read().fragmentId())
            .collect(Collectors.toSet());
    return committedIds.stream()
        .filter(id -> shared.isReusable(id, committedSharedIds))
        .collect(Collectors.toSet());
  }

  /** A kept fragment that is computed again has no joins in this trace. */
  private List<Relation> findRelations(int fragmentId, Observation observation) {
    Step.HashJoin join = joins.get(observation.joinId());
    if (join == null) {
      return observation.part() == Observation.Part.FRAGMENT_OUTPUT
          ? streamSides().filter(side -> readsOutput(side, fragmentId)).toList()
          : List.of();
    }
    JoinProblem problem = join.problem();
    long mask = problem.probeMask() | problem.buildMask();
    return switch (observation.part()) {
      case PROBE -> List.of(Relation.ofSide(problem, problem.probeMask(), join.probe()));
      case BUILD -> List.of(Relation.ofSide(problem, problem.buildMask(), join.build()));
      // Conditions on the columns of an outer join are applied after it, to more rows than the
      // set's.
      default ->
          problem.outputSize().rowCount() > problem.estimator().estimateRowCount(mask)
              ? List.of()
              : List.of(new Relation(problem.estimator(), mask, join));
    };
  }

  private boolean readsOutput(Relation side, int fragmentId) {
    List<PlanNode> inputs = side.estimator.getGraph().getNodes(side.mask);
    StoredInput stored =
        inputs.size() == 1 && inputs.getFirst() instanceof Shared shared
            ? sharedOutputs.get(shared.id())
            : storedOutputs.get(side.source);
    return stored != null && stored.read().fragmentId() == fragmentId;
  }

  private Map<JoinedInputs, StoredInput> findJoinOutputs() {
    Map<JoinedInputs, StoredInput> outputs = new HashMap<>(context.finished().joinOutputs());
    for (Relation side : streamSides().toList()) {
      StoredInput stored = storedOutputs.get(side.source);
      if (stored != null) {
        ReadOutput read = stored.read();
        outputs.put(JoinedInputs.of(side.estimator.getGraph(), side.mask, read.outputs()), stored);
      }
    }
    return outputs;
  }

  private Stream<Relation> streamSides() {
    return joins.values().stream()
        .flatMap(
            join ->
                Stream.of(
                    Relation.ofSide(join.problem(), join.problem().probeMask(), join.probe()),
                    Relation.ofSide(join.problem(), join.problem().buildMask(), join.build())));
  }

  private int getFragmentId(Step materialize) {
    return requireNonNull(storedOutputs.get(materialize)).read().fragmentId();
  }

  private static <K> Map<K, StoredInput> selectCommitted(
      Map<K, StoredInput> outputs, Set<Integer> committedIds) {
    return outputs.entrySet().stream()
        .filter(entry -> committedIds.contains(entry.getValue().read().fragmentId()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
