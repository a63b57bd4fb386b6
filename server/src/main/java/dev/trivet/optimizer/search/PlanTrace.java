package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.Prediction;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.InputObservation;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.RowCountCorrection;
import dev.trivet.optimizer.search.FinishedFragments.JoinedInputs;
import dev.trivet.optimizer.search.FinishedFragments.StoredInput;
import dev.trivet.plan.JoinInput;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Shared;
import java.util.ArrayList;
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
  private static final double MIN_ERROR_FACTOR = 3;

  /** Added to both row counts in that comparison, so that a handful of rows is no error. */
  private static final double ROW_COUNT_SLACK = 10;

  /** One input of a join: a set of its graph's inputs, and its candidate before any exchange. */
  private record Side(JoinEstimator estimator, long mask, Candidate source) {
    static Side of(Step.HashJoin join, boolean isBuild) {
      Candidate input = isBuild ? join.build() : join.probe();
      return new Side(
          join.task().estimator(),
          isBuild ? join.task().buildMask() : join.task().probeMask(),
          input.step() instanceof Step.Transfer transfer ? transfer.input() : input);
    }
  }

  final Map<Integer, Step.HashJoin> joins = new HashMap<>();
  final Map<Integer, StoredInput> sharedOutputs;

  /** The candidate of each fragment that is planned here, by the fragment's identifier. */
  final Map<Integer, Candidate> fragmentRoots = new HashMap<>();

  final IdentityHashMap<Step, ReadOutput> reads = new IdentityHashMap<>();
  private final CostModel model;
  private final FinishedFragments finished;

  PlanTrace(CostModel model, FinishedFragments finished) {
    this.model = model;
    this.finished = finished;
    sharedOutputs = new HashMap<>(finished.sharedOutputs());
  }

  /** Returns all that {@code observations} show, or nothing if {@code estimator} expects it. */
  public List<RowCountCorrection> findCorrections(
      int fragmentId, List<InputObservation> observations, Estimator estimator) {
    List<RowCountCorrection> corrections = new ArrayList<>();
    boolean hasError = false;
    for (InputObservation observation : observations) {
      for (Side side : findSides(fragmentId, observation)) {
        long mask = side.mask;
        JoinEstimator current = estimator.findCounterpart(side.estimator);
        RowCountCorrection correction =
            new RowCountCorrection(
                current.getGraph().identifyInputs(mask),
                observation.rowCount(),
                observation.isLowerBound());
        double estimate = current.estimateRowCount(mask);
        double ratio =
            (correction.correct(estimate) + ROW_COUNT_SLACK) / (estimate + ROW_COUNT_SLACK);
        hasError |= Math.max(ratio, 1 / ratio) >= MIN_ERROR_FACTOR;
        corrections.add(correction);
      }
    }
    return hasError ? corrections : List.of();
  }

  /** Predicts the fragments from {@code firstFragmentId} on, with the rows of {@code estimator}. */
  public double predictRemainingSeconds(
      Prediction prediction, int firstFragmentId, Estimator estimator) {
    WorkRescaler rescaler = new WorkRescaler(model, estimator);
    fragmentRoots.forEach(
        (fragmentId, root) -> {
          if (fragmentId >= firstFragmentId) {
            rescaler.addFragment(root);
          }
        });
    Work remainingWork = sumWork(prediction, firstFragmentId);
    double remainingFraction =
        remainingWork.getElapsedSeconds()
            / sumWork(prediction, finished.fragments().size()).getElapsedSeconds();
    return prediction.seconds() * Math.min(1, remainingFraction)
        + rescaler.getExtraSeconds(remainingWork);
  }

  /** Returns what a revision of {@code plan} can keep, given the committed fragments. */
  public FinishedFragments keepFragments(PlanSearch.Result plan, Set<Integer> committedIds) {
    int keptCount = committedIds.stream().mapToInt(id -> id + 1).max().orElse(0);
    Prediction prediction = plan.prediction();
    return new FinishedFragments(
        plan.plan().fragments().subList(0, keptCount),
        new Prediction(
            0,
            prediction.segments().stream().filter(s -> s.fragmentId() < keptCount).toList(),
            prediction.rowCounts(),
            0,
            false),
        plan.corrections(),
        selectCommitted(findJoinOutputs(), committedIds),
        selectCommitted(sharedOutputs, committedIds));
  }

  /** A kept fragment that is computed again has no joins in this trace. */
  private List<Side> findSides(int fragmentId, InputObservation observation) {
    if (observation.joinId() == JoinInput.OUTPUT) {
      return streamSides().filter(side -> readsOutput(side, fragmentId)).toList();
    }
    Step.HashJoin join = joins.get(observation.joinId());
    return join == null ? List.of() : List.of(Side.of(join, observation.isBuild()));
  }

  private boolean readsOutput(Side side, int fragmentId) {
    ReadOutput read = reads.get(side.source.step());
    List<PlanNode> inputs = side.estimator.getGraph().getNodes(side.mask);
    if (inputs.size() == 1 && inputs.getFirst() instanceof Shared shared) {
      read = requireNonNull(sharedOutputs.get(shared.id())).read();
    }
    return read != null && read.fragmentId() == fragmentId;
  }

  private Map<JoinedInputs, StoredInput> findJoinOutputs() {
    Map<JoinedInputs, StoredInput> outputs = new HashMap<>(finished.joinOutputs());
    for (Side side : streamSides().toList()) {
      ReadOutput read = reads.get(side.source.step());
      if (read != null) {
        outputs.put(
            JoinedInputs.of(side.estimator.getGraph(), side.mask, read.outputs()),
            new StoredInput(read, side.source));
      }
    }
    return outputs;
  }

  private Stream<Side> streamSides() {
    return joins.values().stream()
        .flatMap(join -> Stream.of(Side.of(join, false), Side.of(join, true)));
  }

  private static <K> Map<K, StoredInput> selectCommitted(
      Map<K, StoredInput> outputs, Set<Integer> committedIds) {
    return outputs.entrySet().stream()
        .filter(entry -> committedIds.contains(entry.getValue().read().fragmentId()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static Work sumWork(Prediction prediction, int firstFragmentId) {
    return prediction.segments().stream()
        .filter(segment -> segment.fragmentId() >= firstFragmentId)
        .map(Prediction.Segment::work)
        .reduce(Work.NONE, Work::add);
  }
}
