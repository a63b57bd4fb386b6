package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adjacent joins as inputs and conditions, free of their written order. A set of inputs is a bit
 * mask of their indexes.
 *
 * <p>The right side of an outer, semi, anti, mark or single join is a <em>dependent</em> input. It
 * is joined by its own join, alone, to any set that has the inputs which that join's condition
 * reads. Inner joins commute with such a join on its left side, so every order built this way is
 * equivalent. A FULL join commutes with nothing and is a graph of two inputs.
 *
 * @param keyClasses the sets of columns of independent inputs that {@code =} makes equal
 * @param conditions every other conjunct of an inner join or a filter
 * @param outputExpressions the root's outputs, over the inputs' columns
 */
public record JoinGraph(
    List<Input> inputs,
    List<KeyClass> keyClasses,
    List<Condition> conditions,
    List<Expression> outputExpressions,
    Map<Column, Integer> inputIndexes) {
  /** One relation that is not itself reordered. */
  public record Input(PlanNode node, @Nullable DependentJoin dependentJoin) {}

  /** How a dependent input is joined, once the inputs in {@code requiredMask} are. */
  public record DependentJoin(
      JoinType type, List<Condition> conditions, long requiredMask, @Nullable Column mark) {}

  /** Equal columns, at most one from each of the inputs in {@code mask}. */
  public record KeyClass(List<Column> members, long mask) {}

  /** A conjunct that can be evaluated once the inputs in {@code mask} are joined. */
  public record Condition(Expression predicate, long mask, @Nullable KeyOperands operands) {
    /**
     * Returns the equality of an operand over {@code firstMask} and one over {@code secondMask}, or
     * null.
     */
    public Predicates.@Nullable Equality findKey(long firstMask, long secondMask) {
      return operands == null ? null : operands.orient(firstMask, secondMask);
    }
  }

  /** The operands of an equality, each with the inputs that it reads. */
  public record KeyOperands(Predicates.Equality equality, long leftMask, long rightMask) {
    /** Returns whether joining two sets mixes both operands' inputs without using the key. */
    public boolean isLostBy(long mask, long otherMask) {
      return mixesOperands(mask | otherMask)
          && !mixesOperands(mask)
          && !mixesOperands(otherMask)
          && orient(mask, otherMask) == null;
    }

    private boolean mixesOperands(long mask) {
      return (mask & leftMask) != 0 && (mask & rightMask) != 0;
    }

    /**
     * Returns the equality with the operand over {@code mask} first, or null if it is no key there.
     */
    private Predicates.@Nullable Equality orient(long mask, long otherMask) {
      if (contains(mask, leftMask) && contains(otherMask, rightMask)) {
        return equality;
      }
      return contains(mask, rightMask) && contains(otherMask, leftMask)
          ? new Predicates.Equality(
              /* left= */ equality.right(), /* right= */ equality.left(), equality.nullSafe())
          : null;
    }
  }

  /**
   * Returns whether {@code node} is a join, or a filter or projection that can become part of a
   * join's graph.
   */
  public static boolean isRoot(PlanNode node) {
    return node instanceof Join || JoinGraphBuilder.canFlatten(node);
  }

  /**
   * Returns whether {@code node} is the root of a graph that can take {@code inputCount} more
   * inputs.
   */
  public static boolean canExtend(PlanNode node, int inputCount) {
    return JoinGraphBuilder.canFlatten(node)
        && JoinGraphBuilder.countInputs(node) + inputCount <= Long.SIZE;
  }

  public static boolean contains(long mask, long subset) {
    return (mask & subset) == subset;
  }

  public long getFullMask() {
    return -1L >>> (Long.SIZE - inputs.size());
  }

  /** Returns the set that holds only the input which defines {@code column}. */
  public long getMask(Column column) {
    return 1L << requireNonNull(inputIndexes.get(column), () -> "no join input defines " + column);
  }

  /**
   * Returns the column of the input {@code inputMask} that is or equals {@code column}, or null.
   */
  public @Nullable Column findEqualColumn(Column column, long inputMask) {
    for (KeyClass keyClass : keyClasses) {
      if (contains(keyClass.mask(), inputMask) && keyClass.members().contains(column)) {
        return findMember(keyClass, inputMask);
      }
    }
    return getMask(column) == inputMask ? column : null;
  }

  public List<PlanNode> getNodes(long mask) {
    return IntStream.range(0, inputs.size())
        .filter(index -> contains(mask, 1L << index))
        .mapToObj(index -> inputs.get(index).node())
        .toList();
  }

  /**
   * Returns a value for the inputs in {@code mask} that is equal in every search of the query. Each
   * search gives the calls of an eager aggregate new columns, so the value leaves calls out.
   */
  public Set<PlanNode> identifyInputs(long mask) {
    return getNodes(mask).stream().map(JoinGraph::identifyNode).collect(Collectors.toSet());
  }

  /**
   * Returns the only element of {@link #identifyInputs}, without hashing the input's whole plan.
   */
  PlanNode identifyInput(long inputMask) {
    return identifyNode(inputs.get(Long.numberOfTrailingZeros(inputMask)).node());
  }

  private static PlanNode identifyNode(PlanNode node) {
    return node instanceof PlanNode.Aggregate aggregate
        ? new PlanNode.Aggregate(
            aggregate.input(), aggregate.keys(), List.of(), aggregate.partial())
        : node;
  }

  /** Returns the set of the inputs that define {@code columns}. */
  public long getMask(Set<Column> columns) {
    return columns.stream().mapToLong(this::getMask).reduce(0, (first, second) -> first | second);
  }

  /**
   * Returns the columns of the inputs in {@code mask} that the joins with the other inputs read.
   */
  public List<Column> findSharedColumns(long mask) {
    List<Expression> read = new ArrayList<>();
    for (KeyClass keyClass : keyClasses) {
      if (!contains(mask, keyClass.mask())) {
        keyClass.members().stream()
            .filter(member -> contains(mask, getMask(member)))
            .limit(1)
            .forEach(read::add);
      }
    }
    conditions.stream()
        .filter(condition -> !isEvaluated(condition, mask))
        .forEach(condition -> read.add(condition.predicate()));
    for (int index = 0; index < inputs.size(); index++) {
      DependentJoin join = inputs.get(index).dependentJoin();
      if (join != null && !contains(mask, 1L << index)) {
        join.conditions().forEach(condition -> read.add(condition.predicate()));
      }
    }
    return PlanNodes.findColumns(read).stream()
        .filter(column -> contains(mask, getMask(column)))
        .toList();
  }

  /** Returns the join of the dependent input that {@code mask} consists of, or else null. */
  public @Nullable DependentJoin findDependentJoin(long mask) {
    return Long.bitCount(mask) == 1
        ? inputs.get(Long.numberOfTrailingZeros(mask)).dependentJoin()
        : null;
  }

  /** Returns whether the plan for the inputs in {@code mask} has evaluated {@code condition}. */
  public boolean isEvaluated(Condition condition, long mask) {
    return contains(mask, condition.mask()) && Long.bitCount(mask) > 1;
  }

  /**
   * Returns the keys of the input {@code inputMask}, with its own operand last, if it is
   * semi-joined.
   */
  public List<Predicates.Equality> findSemiJoinKeys(long inputMask) {
    DependentJoin join = findDependentJoin(inputMask);
    return join == null || join.type() != JoinType.SEMI
        ? List.of()
        : findKeys(join.conditions(), join.requiredMask(), inputMask);
  }

  /**
   * Returns the keys among {@code conditions}, each with its operand over {@code firstMask} first.
   */
  public static List<Predicates.Equality> findKeys(
      List<Condition> conditions, long firstMask, long secondMask) {
    return conditions.stream()
        .map(condition -> condition.findKey(firstMask, secondMask))
        .filter(Objects::nonNull)
        .toList();
  }

  public boolean hasVolatileCondition() {
    return getPredicates().stream().anyMatch(ExpressionProperties::isVolatile);
  }

  /** Returns the conditions of the graph and of its dependent joins. */
  public List<Expression> getPredicates() {
    return Stream.concat(
            conditions.stream(),
            inputs.stream()
                .map(Input::dependentJoin)
                .filter(Objects::nonNull)
                .flatMap(join -> join.conditions().stream()))
        .map(Condition::predicate)
        .toList();
  }

  /** Returns this graph with another input, for {@link JoinTrees} to write. */
  public JoinGraph withInput(int index, PlanNode node) {
    return withInput(index, new Input(node, inputs.get(index).dependentJoin()));
  }

  public JoinGraph withInput(int index, Input input) {
    List<Input> replaced = new ArrayList<>(inputs);
    replaced.set(index, input);
    return new JoinGraph(replaced, keyClasses, conditions, outputExpressions, inputIndexes);
  }

  /**
   * Returns the keys of the inner join of two sets, each with its operand over {@code firstMask}
   * first.
   */
  public List<Predicates.Equality> findInnerKeys(long firstMask, long secondMask) {
    List<Predicates.Equality> keys = new ArrayList<>(findKeys(conditions, firstMask, secondMask));
    for (KeyClass keyClass : keyClasses) {
      if ((keyClass.mask() & firstMask) != 0 && (keyClass.mask() & secondMask) != 0) {
        keys.add(
            new Predicates.Equality(
                findMember(keyClass, firstMask), findMember(keyClass, secondMask), false));
      }
    }
    return keys;
  }

  /**
   * If the inner join of two sets has no key, returns the equalities that it evaluates and whose
   * operands read different inputs. Another join order can use those as keys.
   */
  public List<KeyOperands> findLostKeys(long firstMask, long secondMask) {
    if (findDependentJoin(secondMask) != null || !findInnerKeys(firstMask, secondMask).isEmpty()) {
      return List.of();
    }
    return conditions.stream()
        .filter(condition -> isEvaluated(condition, firstMask | secondMask))
        .filter(condition -> !isEvaluated(condition, firstMask))
        .filter(condition -> !isEvaluated(condition, secondMask))
        .map(Condition::operands)
        .filter(Objects::nonNull)
        .filter(operands -> (operands.leftMask() & operands.rightMask()) == 0)
        .toList();
  }

  private Column findMember(KeyClass keyClass, long mask) {
    return keyClass.members().stream()
        .filter(member -> contains(mask, getMask(member)))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns whether {@code mask} has an independent input, and all that its dependent ones require.
   */
  boolean isComplete(long mask) {
    boolean hasIndependentInput = false;
    long requiredMask = 0;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      DependentJoin join = findDependentJoin(Long.lowestOneBit(rest));
      hasIndependentInput |= join == null;
      requiredMask |= join == null ? 0 : join.requiredMask();
    }
    return hasIndependentInput && contains(mask, requiredMask);
  }
}
