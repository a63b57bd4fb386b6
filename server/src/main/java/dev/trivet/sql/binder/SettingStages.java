package dev.trivet.sql.binder;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.binder.SettingAccess.Stage;
import dev.trivet.sql.binder.SettingAccesses.Term;
import dev.trivet.sql.planner.PlanProperties;
import dev.trivet.sql.planner.Subquery;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Gives each {@link SettingAccess} its stage, once the outermost block's clauses are bound. */
final class SettingStages {
  private final BindContext context;
  private final BlockCalls calls;

  SettingStages(BindContext context, BlockCalls calls) {
    this.context = context;
    this.calls = calls;
  }

  void assignStages(PlanNode source, List<Expression> groupingKeys) {
    setStage(
        Stage.SELECT_LIST,
        term -> isInBlock(term, calls) && !term.binder().getClause().equals("HAVING"));
    setStage(
        Stage.AGGREGATION,
        term ->
            term.value() instanceof Column column
                && (calls.isAggregate(column) || calls.windows().containsValue(column)));
    setStage(
        Stage.GROUPING_KEY,
        term ->
            isInBlock(term, calls)
                && context.getMatcher().findMatch(term.value(), groupingKeys).isPresent());
    findAccesses(term -> isInBlock(term, calls) && isUncorrelatedSubquery(term.value(), source))
        .forEach(access -> access.isUncorrelated = true);
  }

  /** PostgreSQL omits a sort by constants, and one that {@code inputOrder} already provides. */
  static boolean needsSort(List<OrderKey> order, PlanNode input, List<SortKey> inputOrder) {
    int keyIndex = 0;
    for (OrderKey key : order) {
      if (!isConstant(key.expression(), input)
          && !(key.expression() instanceof Column column
              && inputOrder.indexOf(new SortKey(column, key.descending(), key.nullsFirst()))
                  == keyIndex++)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isConstant(Expression key, PlanNode input) {
    return key instanceof Constant
        || switch (input) {
          case PlanNode.Values values ->
              values.rows().size() == 1 && values.outputs().contains(key);
          case PlanNode.Filter filter
              when Expressions.splitConjuncts(filter.predicate()).stream()
                  .anyMatch(term -> isEqualityWithConstant(term, key)) ->
              true;
          default -> input.children().stream().anyMatch(child -> isConstant(key, child));
        };
  }

  private static boolean isEqualityWithConstant(Expression conjunct, Expression operand) {
    return conjunct instanceof Expression.Call call
        && call.function().equals("=")
        && call.arguments().contains(operand)
        && call.arguments().stream().anyMatch(Constant.class::isInstance);
  }

  /** PostgreSQL evaluates the volatile {@code items} after a sort, unless they are its keys. */
  void postponeVolatileItems(List<Expression> items, List<Expression> sortKeys) {
    setStage(
        Stage.AFTER_SORT,
        term ->
            items.stream().anyMatch(item -> isItem(term, calls, item))
                && sortKeys.stream().noneMatch(key -> isItem(term, calls, key))
                && (ExpressionProperties.isVolatile(term.value())
                    || term.accesses().getLast().isAssignment));
  }

  /** Compares identities, because the constants of different items can be equal. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isItem(Term term, BlockCalls calls, Expression item) {
    return term.value() == item && isInBlock(term, calls);
  }

  /** Compares identities, because the calls of different blocks can be equal. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isInBlock(Term term, BlockCalls calls) {
    return term.binder().getScope().calls() == calls;
  }

  private boolean isUncorrelatedSubquery(Expression value, PlanNode source) {
    Subquery subquery =
        value instanceof Column column ? context.getPlans().findSubquery(column) : null;
    return subquery != null
        && subquery.kind() != Subquery.Kind.ANY
        && PlanProperties.findReadColumns(subquery.plan(), source.outputs()).isEmpty();
  }

  private void setStage(Stage stage, Predicate<Term> predicate) {
    findAccesses(predicate)
        .filter(access -> stage != Stage.AFTER_SORT || access.stage == Stage.SELECT_LIST)
        .forEach(access -> access.stage = stage);
  }

  private Stream<SettingAccess> findAccesses(Predicate<Term> predicate) {
    return context.getSettingAccesses().getTerms().stream()
        .filter(predicate)
        .flatMap(term -> term.accesses().stream());
  }
}
