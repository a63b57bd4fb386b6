package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of {@link ErrorDeferral} for one LEFT, SINGLE, MARK, SEMI or ANTI join. The join itself
 * matches only the pairs without an error. For each operand that fails, a mark join finds the left
 * rows with a pair that has this error and that no other conjunct rejects. What the join adds to
 * such a row has the error, also if another pair matches.
 *
 * <p>Each mark join reads a copy of the right input. If that is too large, the join itself emits
 * the pairs with an error, and {@link UndecidedPairs} reduces them.
 */
final class OuterJoinDeferral {
  private final PlanContext context;
  private final FailingOperands operands;
  private final Decorrelated left;
  private final Decorrelated right;
  private final List<Expression> conjuncts;
  private final List<Expression> errors = new ArrayList<>();

  /** The plan of {@link #left}, with the columns that {@link #errors} read. */
  private PlanNode markedLeft;

  /** Neither input may have a deferred join key. */
  OuterJoinDeferral(
      PlanContext context, Decorrelated left, Decorrelated right, Expression condition) {
    this.context = context;
    this.left = left;
    operands = context.getFailingOperands();
    markedLeft = left.plan();
    this.right = right;
    conjuncts =
        Plans.concatenate(
            right.predicates(),
            ErrorDeferral.addCommonTerms(
                Expressions.splitConjuncts(right.rewrite(left.rewrite(condition)))));
  }

  Decorrelated deferJoin(PlanNode.Join join) {
    if (conjuncts.stream().noneMatch(this::hasFailingOperand)) {
      return joinMatches(join, right.plan());
    }
    if (!context.canCopyJoinInput(right.plan())) {
      return joinWithoutCopies(join);
    }
    PlanNode sharedRight = context.shareUnlessRepeatable(right.plan());
    for (Expression conjunct : conjuncts) {
      listOperands(conjunct).stream()
          .filter(operands::hasFailed)
          .forEach(operand -> addError(sharedRight, conjunct, operand));
    }
    Column error = context.allocate("join_error", DataType.TEXT);
    markedLeft =
        Plans.extend(markedLeft, List.of(error), List.of(ErrorValues.selectFirstError(errors)));
    if (!join.type().testsExistence()) {
      return defineValues(join, joinMatches(join, sharedRight), error);
    }
    Column found = context.allocate("exists", DataType.BOOLEAN);
    return defineExistence(
        join, Plans.markJoin(markedLeft, sharedRight, createMatchCondition(), found), found, error);
  }

  private Decorrelated joinWithoutCopies(PlanNode.Join join) {
    List<Expression> tests = new ArrayList<>();
    List<Expression> failingConjuncts = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (ExpressionProperties.isVolatile(conjunct)) {
        context.recordEarlyError();
        tests.add(conjunct);
      } else if (hasFailingOperand(conjunct) || raisesOnPairs(conjunct)) {
        failingConjuncts.add(conjunct);
        tests.add(
            listOperands(conjunct).size() > 1
                ? operands.acceptFailures(conjunct)
                : ErrorCalls.replaceErrors(conjunct, Constant.TRUE));
      } else {
        tests.addAll(listMatchTests(conjunct));
      }
    }
    PlanNode distinctLeft = UndecidedPairs.numberDuplicates(context, left.plan());
    Decorrelated nullable = ErrorDeferral.prepareNullableInput(context, right);
    Expression found = Conditions.negate(Conditions.isNull(nullable.plan().outputs().getLast()));
    Column error = context.allocate("join_error", DataType.TEXT);
    PlanNode pairs =
        Plans.extend(
            Plans.join(
                JoinType.LEFT, distinctLeft, nullable.plan(), Expressions.combineConjuncts(tests)),
            List.of(error),
            List.of(Conditions.nullUnless(found, ErrorValues.catchFirstError(failingConjuncts))));
    PlanNode reduced =
        UndecidedPairs.reducePairs(context, join.type(), pairs, distinctLeft.outputs(), error);
    return join.type().testsExistence()
        ? defineExistence(join, reduced, found, error)
        : defineValues(join, PredicatePullUp.multiply(left, nullable).withPlan(reduced), error);
  }

  private Decorrelated joinMatches(PlanNode.Join join, PlanNode rightPlan) {
    Decorrelated nullable = ErrorDeferral.prepareNullableInput(context, right.withPlan(rightPlan));
    return PredicatePullUp.multiply(left, nullable)
        .withPlan(Plans.rejoin(join, markedLeft, nullable.plan(), createMatchCondition()));
  }

  private Decorrelated defineValues(PlanNode.Join join, Decorrelated rows, Column error) {
    PlanNode rightPlan = right.plan();
    // The right columns become definitions, so the plan must have their values under other names.
    Map<Column, Column> renamed = new HashMap<>();
    rightPlan.outputs().forEach(column -> renamed.put(column, context.allocateLike(column)));
    Map<Column, Expression> definitions = new HashMap<>(rows.definitions());
    for (Column column : Plans.concatenate(rightPlan.outputs(), right.definitions().keySet())) {
      definitions.put(
          column,
          ErrorCalls.raiseError(error, Expressions.substitute(rows.rewrite(column), renamed)));
    }
    List<Column> columns = rows.plan().outputs();
    return new Decorrelated(
        new PlanNode.Project(
            rows.plan(),
            columns.stream().map(column -> renamed.getOrDefault(column, column)).toList(),
            List.copyOf(columns)),
        // After an error, the number of rows that a LEFT join emits is unknown too.
        join.type() == JoinType.LEFT
            ? Plans.concatenate(rows.predicates(), ErrorValues.createRowCheck(error))
            : rows.predicates(),
        definitions);
  }

  private Decorrelated defineExistence(
      PlanNode.Join join, PlanNode plan, Expression found, Column error) {
    Map<Column, Expression> definitions = new HashMap<>(left.definitions());
    List<Expression> predicates = new ArrayList<>(left.predicates());
    Column mark = join.mark();
    if (mark != null) {
      definitions.put(mark, ErrorCalls.raiseError(error, found));
    } else {
      predicates.add(
          ErrorCalls.raiseError(
              error, join.type() == JoinType.SEMI ? found : Conditions.negate(found)));
    }
    return new Decorrelated(plan, predicates, definitions);
  }

  /** A conjunct without operands raises its error, but only on pairs that the others accept. */
  private Expression createMatchCondition() {
    List<Expression> tests = new ArrayList<>();
    List<Expression> raisingTests = new ArrayList<>();
    List<Expression> volatileTests = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (ExpressionProperties.isVolatile(conjunct)) {
        volatileTests.add(conjunct);
      } else if (raisesOnPairs(conjunct)) {
        raisingTests.add(conjunct);
      } else {
        tests.addAll(listMatchTests(conjunct));
      }
    }
    if (!raisingTests.isEmpty() || !volatileTests.isEmpty()) {
      context.recordEarlyError();
    }
    if (!raisingTests.isEmpty()) {
      tests.add(
          Conditions.nullUnless(
              Expressions.combineConjuncts(List.copyOf(tests)),
              Expressions.combineConjuncts(raisingTests)));
    }
    return Expressions.combineConjuncts(Plans.concatenate(tests, volatileTests));
  }

  private List<Expression> listMatchTests(Expression conjunct) {
    return listOperands(conjunct).size() > 1
        ? operands.listMatchTests(conjunct)
        : List.of(operands.hideErrors(conjunct));
  }

  /** Adds the error of {@code operand}, for the left rows with a pair on which it is undecided. */
  private void addError(PlanNode rightPlan, Expression conjunct, Expression operand) {
    List<Expression> leftTests = new ArrayList<>();
    List<Expression> rightTests = new ArrayList<>();
    List<Expression> pairTests = new ArrayList<>();
    for (Expression test : listUndecidedTests(conjunct, operand)) {
      if (PlanProperties.readsOnly(test, left.plan())) {
        leftTests.add(test);
      } else {
        (PlanProperties.readsOnly(test, rightPlan) ? rightTests : pairTests).add(test);
      }
    }
    PlanNode candidates = Plans.filter(rightPlan, rightTests);
    Column isUndecided = joinMark(leftTests, candidates, pairTests);
    Expression error = ErrorCalls.catchError(operand);
    errors.add(
        Conditions.nullUnless(
            isUndecided,
            PlanProperties.readsOnly(operand, left.plan())
                ? error
                : joinAnyError(candidates, error)));
  }

  /** Returns a column that says whether a left row passes its tests, and a pair passes its own. */
  private Column joinMark(
      List<Expression> leftTests, PlanNode candidates, List<Expression> pairTests) {
    // As a hash key, the left tests keep all other left rows from being compared with any row.
    Column accepted = context.allocate("accepted", DataType.BOOLEAN);
    Expression key = Conditions.compare("=", Expressions.combineConjuncts(leftTests), accepted);
    PlanNode keyed = Plans.extend(candidates, List.of(accepted), List.of(Constant.TRUE));
    PlanContext.Copy copy =
        context.copy(pairTests.isEmpty() ? Plans.distinct(keyed, List.of(accepted)) : keyed);
    Expression condition = Expressions.combineConjuncts(Plans.concatenate(List.of(key), pairTests));
    Column mark = context.allocate("undecided", DataType.BOOLEAN);
    markedLeft = Plans.markJoin(markedLeft, copy.plan(), copy.rewrite(condition), mark);
    return mark;
  }

  /** Returns a column with the {@code error} of one of {@code rows}. A mark join has no values. */
  private Column joinAnyError(PlanNode rows, Expression error) {
    PlanContext.Copy copy = context.copy(rows);
    PlanBuilder builder = new PlanBuilder(context, copy.plan());
    List<Column> argument = List.of(builder.addColumn(copy.rewrite(error)));
    Column output = context.allocate("right_error", DataType.TEXT);
    List<AggregateCall> calls = List.of(Plans.createAggregateCall(output, "min", argument));
    PlanNode summary = new PlanNode.Aggregate(builder.getPlan(), List.of(), calls, false);
    markedLeft = Plans.join(JoinType.INNER, markedLeft, summary, Constant.TRUE);
    return output;
  }

  private List<Expression> listUndecidedTests(Expression conjunct, Expression operand) {
    List<Expression> tests = new ArrayList<>(List.of(ErrorValues.testFailure(operand)));
    if (!operand.equals(conjunct)) {
      tests.addAll(ErrorValues.listRemainingTests(conjunct, operand));
    }
    for (Expression other : conjuncts) {
      if (!other.equals(conjunct) && !ExpressionProperties.isVolatile(other)) {
        tests.addAll(
            hasFailingOperand(other) || raisesOnPairs(other)
                ? ErrorValues.acceptFailures(List.of(other))
                : listMatchTests(other));
      }
    }
    return tests;
  }

  private boolean hasFailingOperand(Expression conjunct) {
    return listOperands(conjunct).stream().anyMatch(operands::hasFailed);
  }

  private boolean raisesOnPairs(Expression conjunct) {
    return ExpressionProperties.canFail(conjunct) && listOperands(conjunct).isEmpty();
  }

  /** Returns the parts of a fallible {@code conjunct} that each read one input, or none. */
  private List<Expression> listOperands(Expression conjunct) {
    if (!ErrorDeferral.isDeferrable(conjunct)) {
      return List.of();
    }
    if (PlanProperties.readsOnly(conjunct, left.plan())
        || PlanProperties.readsOnly(conjunct, right.plan())) {
      return List.of(conjunct);
    }
    return Comparison.match(conjunct, left.plan().outputs(), right.plan().outputs()).isPresent()
        ? Expressions.getChildren(conjunct)
        : List.of();
  }
}
