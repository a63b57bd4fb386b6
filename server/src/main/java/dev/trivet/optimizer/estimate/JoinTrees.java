package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes part of a {@link JoinGraph} back as a tree of logical joins. */
public final class JoinTrees {
  private JoinTrees() {}

  /** Returns the join of all inputs, with the graph's output expressions as {@code outputs}. */
  public static PlanNode writeGraph(JoinGraph graph, List<Column> outputs) {
    return PlanNodes.createProject(
        joinInputs(graph, null, 0, graph.getFullMask()), outputs, graph.outputExpressions());
  }

  /**
   * Like {@link #writeGraph}, but joins the LEFT inputs in {@code mask} to each other first. Each
   * one after the lowest must have a condition that reads only inputs in {@code mask}, and that
   * rejects their NULL-extended rows.
   */
  public static PlanNode writeNested(JoinGraph graph, long mask, List<Column> outputs) {
    JoinGraph unfiltered =
        new JoinGraph(
            graph.inputs(),
            graph.keyClasses(),
            List.of(),
            graph.outputExpressions(),
            graph.inputIndexes());
    JoinGraph nested =
        unfiltered.withInput(
            Long.numberOfTrailingZeros(mask), joinInputs(unfiltered, null, 0, mask));
    PlanNode joined =
        joinInputs(nested, null, 0, (graph.getFullMask() & ~mask) | Long.lowestOneBit(mask));
    return PlanNodes.createProject(
        PlanNodes.createFilter(
            joined, graph.conditions().stream().map(JoinGraph.Condition::predicate).toList()),
        outputs,
        graph.outputExpressions());
  }

  /**
   * Joins the inputs in {@code mask} to {@code base}, which is the join of those in {@code
   * baseMask} and emits {@link JoinGraph#findSharedColumns} of them. With a null {@code base}, the
   * lowest input of {@code mask} is the base, and must be independent.
   */
  public static PlanNode joinInputs(
      JoinGraph graph, @Nullable PlanNode base, long baseMask, long mask) {
    PlanNode plan = base;
    for (int index = 0; index < graph.inputs().size(); index++) {
      if (JoinGraph.contains(mask, 1L << index)) {
        JoinGraph.Input input = graph.inputs().get(index);
        plan = plan == null ? input.node() : addInput(plan, input);
      }
    }
    Set<Column> visible = Set.copyOf(requireNonNull(plan).outputs());
    List<Expression> conjuncts = new ArrayList<>();
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      List<Column> members = keyClass.members().stream().filter(visible::contains).toList();
      members.stream()
          .skip(1)
          .forEach(member -> conjuncts.add(Predicates.createEquality(members.getFirst(), member)));
    }
    for (JoinGraph.Condition condition : graph.conditions()) {
      if (graph.isEvaluated(condition, baseMask | mask)
          && !graph.isEvaluated(condition, baseMask)) {
        conjuncts.add(condition.predicate());
      }
    }
    return PlanNodes.createFilter(plan, conjuncts);
  }

  private static PlanNode addInput(PlanNode left, JoinGraph.Input input) {
    JoinGraph.DependentJoin join = input.dependentJoin();
    List<Column> allColumns = PlanNodes.concat(left.outputs(), input.node().outputs());
    if (join == null) {
      return PlanNodes.createJoin(
          JoinType.INNER, left, input.node(), Constant.TRUE, allColumns, null);
    }
    Column mark = join.mark();
    List<Column> outputs =
        switch (join.type()) {
          case SEMI, ANTI -> left.outputs();
          case MARK -> PlanNodes.concat(left.outputs(), List.of(requireNonNull(mark)));
          default -> allColumns;
        };
    Expression condition =
        Expressions.combineConjuncts(
            join.conditions().stream().map(JoinGraph.Condition::predicate).toList());
    return PlanNodes.createJoin(join.type(), left, input.node(), condition, outputs, mark);
  }
}
