package dev.trivet.optimizer.search;

import dev.trivet.optimizer.Prediction;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.RowCountCorrection;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.ReadOutput;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fragments of an earlier plan with which a revised one starts. They keep their identifiers and
 * their plans, so that an output which is lost later can be computed again.
 *
 * @param prediction the earlier plan's, with only the segments of {@code fragments}
 * @param corrections the earlier plan's, for the broadcast limits in {@code fragments}
 * @param joinOutputs the committed outputs that hold a set of a join graph's inputs
 * @param sharedOutputs the committed outputs of shared inputs, by their identifier
 * @param sharedIds the identifier of the shared input that a fragment computes, by fragment
 */
public record FinishedFragments(
    List<Fragment> fragments,
    Prediction prediction,
    Map<Integer, RowCountCorrection> corrections,
    Map<JoinedInputs, StoredInput> joinOutputs,
    Map<Integer, StoredInput> sharedOutputs,
    Map<Integer, Integer> sharedIds) {
  public static final FinishedFragments NONE =
      new FinishedFragments(
          List.of(),
          new Prediction(0, List.of(), Map.of(), List.of(), 0, false),
          Map.of(),
          Map.of(),
          Map.of(),
          Map.of());

  /**
   * Determines the rows of a set of inputs, and the meaning of their distribution. Two logical
   * forms of a query can join the same inputs by different join types and equalities.
   *
   * @param inputCounts a multiset, because two inputs without columns can be equal
   * @param keyClasses those of the whole graph, because a distribution names all members of a class
   */
  record JoinedInputs(
      Map<JoinedInput, Long> inputCounts,
      Set<Set<Column>> keyClasses,
      Set<Expression> conditions,
      List<Column> columns) {
    static JoinedInputs of(JoinGraph graph, long mask, List<Column> columns) {
      return new JoinedInputs(
          IntStream.range(0, graph.inputs().size())
              .filter(index -> JoinGraph.contains(mask, 1L << index))
              .mapToObj(index -> JoinedInput.of(graph.inputs().get(index)))
              .collect(Collectors.groupingBy(input -> input, Collectors.counting())),
          graph.keyClasses().stream()
              .map(keyClass -> Set.copyOf(keyClass.members()))
              .collect(Collectors.toSet()),
          graph.conditions().stream()
              .filter(condition -> graph.isEvaluated(condition, mask))
              .map(JoinGraph.Condition::predicate)
              .collect(Collectors.toSet()),
          columns);
    }
  }

  /** An input with its dependent join, free of the masks that depend on the graph. */
  record JoinedInput(
      PlanNode node, JoinType type, List<Expression> conditions, @Nullable Column mark) {
    static JoinedInput of(JoinGraph.Input input) {
      JoinGraph.DependentJoin join = input.dependentJoin();
      return join == null
          ? new JoinedInput(input.node(), JoinType.INNER, List.of(), null)
          : new JoinedInput(
              input.node(),
              join.type(),
              join.conditions().stream().map(JoinGraph.Condition::predicate).toList(),
              join.mark());
    }
  }

  /** A fragment's output, and the candidate that was chosen to compute and read it. */
  record StoredInput(ReadOutput read, Candidate candidate) {}

  /** Returns the candidate that reads the rows of {@code set} from a committed output, or null. */
  @Nullable Candidate findOutput(JoinGraph graph, JoinSet set) {
    StoredInput stored =
        joinOutputs.isEmpty()
            ? null
            : joinOutputs.get(JoinedInputs.of(graph, set.mask(), set.columns()));
    return stored == null
        ? null
        : stored.candidate.reread(new Step.Source(stored.read), set.size());
  }
}
