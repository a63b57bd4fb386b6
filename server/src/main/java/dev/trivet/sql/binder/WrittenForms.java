package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expressions;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Where one statement's bound expressions differ from PostgreSQL's tree of the same text, in which
 * grouping keys are matched. Binding generates nodes, such as the comparison of a NULLIF, and omits
 * implicit casts that change no value. Nodes are compared by identity.
 */
final class WrittenForms {
  /** PostgreSQL has these for mixed date and time types, and for mixed floating-point types. */
  private static final Set<String> OPERATORS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "is_not_distinct_from", "+", "-", "*", "/");

  /** These take any type as it is. */
  private static final Set<String> POLYMORPHIC_FUNCTIONS =
      Set.of("is_null", "concat", "concat_ws", "format", "num_nulls", "num_nonnulls");

  private final Set<Expression> writtenNodes = createIdentitySet();
  private final Set<Expression> generatedNodes = createIdentitySet();
  private final Set<Expression> caseTests = createIdentitySet();
  private final Set<Expression> decimalOperations = createIdentitySet();

  /** Records the result of binding one piece of syntax, after those of its operands. */
  void recordWritten(Expression bound) {
    writtenNodes.add(bound);
    for (Expression child : Expressions.getChildren(bound)) {
      if (writtenNodes.contains(child)) {
        continue;
      }
      // PostgreSQL too expands BETWEEN, IN and the equality of rows into AND and OR.
      if (bound instanceof Expression.And || bound instanceof Expression.Or) {
        recordWritten(child);
      } else {
        recordGenerated(child);
      }
    }
  }

  /** Records a node that no text stands for, such as the LIKE in a NOT LIKE. */
  void recordGenerated(Expression node) {
    List<Expression> children = Expressions.getChildren(node);
    if (!children.isEmpty() && generatedNodes.add(node)) {
      children.stream()
          .filter(child -> !writtenNodes.contains(child))
          .forEach(this::recordGenerated);
    }
  }

  /** Records the operands that {@code operation} had before they were converted. */
  void recordOperands(Expression operation, List<Expression> operands) {
    if (operands.stream().anyMatch(operand -> isDecimal(operand.type()))) {
      decimalOperations.add(operation);
    }
  }

  /** Records a comparison of a simple CASE, in which PostgreSQL has no copy of its operand. */
  Expression recordCaseTest(Expression comparison) {
    caseTests.add(comparison);
    return comparison;
  }

  boolean isGenerated(Expression node) {
    return generatedNodes.contains(node);
  }

  /** Returns the implicit cast that PostgreSQL has where {@code parent} has {@code operand}. */
  Optional<Cast> findImplicitCast(Expression parent, Expression operand) {
    if (caseTests.contains(parent) && Expressions.getChildren(parent).getFirst().equals(operand)) {
      return Optional.empty();
    }
    boolean isOperator =
        parent instanceof Expression.InList
            || (parent instanceof Call call && OPERATORS.contains(call.function()));
    if (operand instanceof Cast cast && isGenerated(cast)) {
      DataType source = cast.argument().type();
      if (isDecimal(cast.type())) {
        return createCastIf(source.isInteger(), cast.argument(), DataType.NUMERIC);
      }
      boolean hasMixedOperator =
          isOperator && !source.isInteger() && !isDecimal(source) && !source.isString();
      return createCastIf(!hasMixedOperator, cast.argument(), cast.type());
    }
    if (operand.type().kind() == Kind.VARCHAR) {
      return createCastIf(isOperator || takesText(parent), operand, DataType.TEXT);
    }
    return createCastIf(
        operand.type().isInteger() && isOperator && decimalOperations.contains(parent),
        operand,
        DataType.NUMERIC);
  }

  private static boolean takesText(Expression parent) {
    return parent instanceof Call call && !POLYMORPHIC_FUNCTIONS.contains(call.function());
  }

  private static Optional<Cast> createCastIf(boolean isCast, Expression argument, DataType type) {
    return isCast && !(argument instanceof Expression.Constant)
        ? Optional.of(new Cast(argument, type))
        : Optional.empty();
  }

  private static boolean isDecimal(DataType type) {
    return type.kind() == Kind.DECIMAL || type.kind() == Kind.NUMERIC;
  }

  private static Set<Expression> createIdentitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
