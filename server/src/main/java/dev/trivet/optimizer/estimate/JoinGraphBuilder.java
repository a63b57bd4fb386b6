package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.optimizer.rewrite.ColumnClasses;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Flattens a tree of joins, and the filters and projections between them, into a {@link JoinGraph}.
 */
final class JoinGraphBuilder {
  private final List<PlanNode> nodes = new ArrayList<>();
  private final Map<Integer, JoinGraph.DependentJoin> dependentJoins = new HashMap<>();
  private final Map<Column, Integer> inputIndexes = new HashMap<>();
  private final Map<Column, Expression> definitions = new HashMap<>();
  private final List<JoinGraph.Condition> conditions = new ArrayList<>();
  private final ColumnClasses classes = new ColumnClasses();
  private final Map<Integer, List<Expression>> inputFilters = new HashMap<>();

  static boolean canFlatten(PlanNode node) {
    return switch (node) {
      case Join join -> join.type() != JoinType.FULL && countInputs(join) <= Long.SIZE;
      case Filter filter ->
          !ExpressionProperties.isVolatile(filter.predicate()) && canFlatten(filter.input());
      case Project project -> !PlanNodes.isVolatile(project) && canFlatten(project.input());
      default -> false;
    };
  }

  /** Returns at least the number of inputs that flattening {@code node} gives. */
  static int countInputs(PlanNode node) {
    return switch (node) {
      case Join join ->
          countInputs(join.left())
              + (join.type() == JoinType.INNER ? countInputs(join.right()) : 1);
      case Filter _, Project _ -> countInputs(node.children().getFirst());
      default -> 1;
    };
  }

  JoinGraph build(PlanNode root) {
    if (root instanceof Join join && !canFlatten(join)) {
      addJoin(join, this::addInput);
    } else {
      flatten(root);
    }
    List<JoinGraph.KeyClass> keyClasses =
        classes.getClasses().stream().map(this::createKeyClass).toList();
    List<JoinGraph.Input> inputs = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      PlanNode node =
          PlanNodes.createFilter(nodes.get(index), inputFilters.getOrDefault(index, List.of()));
      inputs.add(new JoinGraph.Input(node, dependentJoins.get(index)));
    }
    List<Expression> outputExpressions = root.outputs().stream().map(this::resolve).toList();
    return new JoinGraph(inputs, keyClasses, conditions, outputExpressions, inputIndexes);
  }

  /** Adds the inputs of {@code node} and returns their mask. */
  private long flatten(PlanNode node) {
    if (!canFlatten(node)) {
      return addInput(node);
    }
    if (node instanceof Join join) {
      return addJoin(join, this::flatten);
    }
    long mask = flatten(node.children().getFirst());
    if (node instanceof Filter filter) {
      addConjuncts(filter.predicate(), mask);
    } else if (node instanceof Project project) {
      definitions.putAll(
          PlanNodes.mapByIndex(
              project.outputs(), project.expressions().stream().map(this::resolve).toList()));
    }
    return mask;
  }

  private long addJoin(Join join, ToLongFunction<PlanNode> addChild) {
    long leftMask = addChild.applyAsLong(join.left());
    if (join.type() == JoinType.INNER) {
      long mask = leftMask | addChild.applyAsLong(join.right());
      addConjuncts(join.residual(), mask);
      return mask;
    }
    long rightMask = addInput(join.right());
    int index = nodes.size() - 1;
    if (join.mark() != null) {
      inputIndexes.put(join.mark(), index);
    }
    List<JoinGraph.Condition> joinConditions =
        Expressions.splitConjuncts(resolve(join.residual())).stream()
            .map(conjunct -> createCondition(conjunct, leftMask))
            .toList();
    // A SINGLE join must not raise its error for a row that an earlier join would have dropped.
    long requiredMask = join.type() == JoinType.SINGLE ? leftMask : 0;
    for (JoinGraph.Condition condition : joinConditions) {
      requiredMask |= condition.mask() & leftMask;
    }
    dependentJoins.put(
        index, new JoinGraph.DependentJoin(join.type(), joinConditions, requiredMask, join.mark()));
    return leftMask | rightMask;
  }

  private long addInput(PlanNode node) {
    node.outputs().forEach(column -> inputIndexes.put(column, nodes.size()));
    nodes.add(node);
    return 1L << (nodes.size() - 1);
  }

  private void addConjuncts(Expression predicate, long joinedMask) {
    for (Expression conjunct : Expressions.splitConjuncts(resolve(predicate))) {
      JoinGraph.Condition condition = createCondition(conjunct, joinedMask);
      boolean isIndependent =
          dependentJoins.keySet().stream()
              .noneMatch(index -> JoinGraph.contains(condition.mask(), 1L << index));
      List<Column> equalColumns = Predicates.findEqualColumns(conjunct);
      if (isIndependent && Long.bitCount(condition.mask()) == 1) {
        addInputFilter(condition.mask(), conjunct);
      } else if (isIndependent && !equalColumns.isEmpty()) {
        classes.addEquality(equalColumns.getFirst(), equalColumns.getLast());
      } else {
        conditions.add(condition);
      }
    }
  }

  /** A conjunct that is volatile or reads no column stays where it is, above {@code joinedMask}. */
  private JoinGraph.Condition createCondition(Expression conjunct, long joinedMask) {
    long mask = getMask(conjunct);
    if (mask == 0 || ExpressionProperties.isVolatile(conjunct)) {
      return new JoinGraph.Condition(conjunct, mask | joinedMask, null);
    }
    Predicates.Equality equality = Predicates.findEquality(conjunct);
    boolean canBeKey =
        equality != null && getMask(equality.left()) != 0 && getMask(equality.right()) != 0;
    return new JoinGraph.Condition(
        conjunct,
        mask,
        equality != null && canBeKey
            ? new JoinGraph.KeyOperands(
                equality, getMask(equality.left()), getMask(equality.right()))
            : null);
  }

  /** Two members from the same input are compared in a filter on that input. */
  private JoinGraph.KeyClass createKeyClass(Set<Column> columns) {
    Map<Long, Column> members = new LinkedHashMap<>();
    long mask = 0;
    for (Column column : columns) {
      Column earlier = members.putIfAbsent(getMask(column), column);
      if (earlier != null) {
        addInputFilter(getMask(column), Predicates.createEquality(earlier, column));
      }
      mask |= getMask(column);
    }
    return new JoinGraph.KeyClass(List.copyOf(members.values()), mask);
  }

  private void addInputFilter(long inputMask, Expression conjunct) {
    inputFilters
        .computeIfAbsent(Long.numberOfTrailingZeros(inputMask), _ -> new ArrayList<>())
        .add(conjunct);
  }

  private Expression resolve(Expression expression) {
    return Expressions.substitute(expression, definitions);
  }

  private long getMask(Expression expression) {
    long mask = 0;
    for (Column column : Expressions.findColumns(expression)) {
      mask |=
          1L << requireNonNull(inputIndexes.get(column), () -> "no join input defines " + column);
    }
    return mask;
  }
}
