package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the plans of one statement share: identifiers, limits and subqueries not yet joined. */
public final class PlanContext {
  private final ColumnAllocator allocator = new ColumnAllocator();
  private final Map<Column, Subquery> subqueries = new HashMap<>();
  private final Set<Column> joinedPlaceholders = new HashSet<>();
  private final Set<Integer> usedSharedIds = new HashSet<>();
  private final List<Integer> replacedSharedIds = new ArrayList<>();
  private final Map<Integer, Integer> inputKeysBySharedId = new HashMap<>();
  private final Set<Column> domainKeys = new HashSet<>();
  private final Set<Expression> unmatchedValues =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<RecursiveTable> recursiveTables = new ArrayList<>();
  private final Set<Long> unfinishedTableIds = new HashSet<>();
  private final boolean guardsSubqueries;
  private @Nullable LazySharedInputs lazyInputs;
  private OperandGuards operandGuards = OperandGuards.NONE;
  private boolean hasOmittedGuard;
  private boolean hasEarlyError;
  private int maxCopiedInputSize;
  private FailingOperands failingOperands = new FailingOperands();
  private boolean hasSplitSharedInput;
  private int guardRequestCount;
  private int sharedCount;
  private int tableCount;
  private int copiedNodeCount;

  /** See {@link #requestGuard} for {@code guardsSubqueries}. */
  public PlanContext(boolean guardsSubqueries) {
    this.guardsSubqueries = guardsSubqueries;
  }

  /**
   * Returns whether to evaluate a subquery that can fail on only the rows that outer rows need.
   * That takes another copy of the outer plan, so a statement runs without guards first, and then
   * with its errors as values.
   */
  boolean requestGuard() {
    guardRequestCount++;
    return guardsOperands();
  }

  void recordDomain(PlanNode domain) {
    domainKeys.add(domain.outputs().getFirst());
  }

  /** Returns how many subqueries in {@code plan} have a domain. Their copies do not count. */
  long countDomains(PlanNode plan) {
    return Plans.listNodes(plan).stream()
        .flatMap(node -> node.outputs().stream())
        .filter(domainKeys::contains)
        .distinct()
        .count();
  }

  int getGuardRequestCount() {
    return guardRequestCount;
  }

  /** Returns whether the plan can raise an error on a row that the statement does not need. */
  public boolean hasUnguardedSubquery() {
    return !guardsSubqueries && guardRequestCount > 0;
  }

  /** Returns whether this is the plan that runs after the first one has raised an error. */
  public boolean isGuarded() {
    return guardsSubqueries;
  }

  /**
   * Call this before binding a guarded plan.
   *
   * @param inputs if not null, it keeps guards out of the shared inputs that are not repeatable
   */
  public void configureGuards(OperandGuards guards, @Nullable LazySharedInputs inputs) {
    operandGuards = guards;
    lazyInputs = inputs;
  }

  public void setFailingOperands(FailingOperands operands) {
    failingOperands = operands;
  }

  FailingOperands getFailingOperands() {
    return failingOperands;
  }

  boolean guardsOperands() {
    return operandGuards != OperandGuards.NONE;
  }

  /** Returns whether to add a guard that can multiply the size of the plan. */
  boolean requestCostlyGuard() {
    hasOmittedGuard |= operandGuards == OperandGuards.BOUNDED;
    return operandGuards == OperandGuards.ALL;
  }

  /** Records that an operator raises an error although a later one may drop its row. */
  void recordEarlyError() {
    hasEarlyError = true;
  }

  /** Returns whether the next level of {@link OperandGuards} can avoid an error of this plan. */
  public boolean hasOmittedGuard() {
    return hasEarlyError
        && (guardsOperands() ? hasOmittedGuard : guardRequestCount > 0 || !subqueries.isEmpty());
  }

  boolean guardsSharedInputs() {
    return lazyInputs == null;
  }

  boolean isDemanded(PlanNode.Shared shared) {
    return lazyInputs != null && lazyInputs.isDemanded(getInputKey(shared));
  }

  /**
   * Returns the number of tables, CTEs and subqueries that were bound before {@code shared}. Unlike
   * its identifier, that is the same in every binding of the statement.
   */
  int getInputKey(PlanNode.Shared shared) {
    return inputKeysBySharedId.getOrDefault(shared.id(), 0);
  }

  /** Returns the identifier that replaces {@code sharedId} in all its uses within one subquery. */
  int replaceSharedId(int sharedId) {
    replacedSharedIds.add(sharedId);
    return sharedCount++;
  }

  /**
   * Records whether a subquery has guarded a non-repeatable shared input that is also used outside
   * it, so that {@code root} would evaluate the input twice. No Shared node may have been removed
   * yet.
   */
  public void detectSplitSharedInput(PlanNode root) {
    Set<Integer> replacedIds = Set.copyOf(replacedSharedIds);
    hasSplitSharedInput =
        replacedIds.size() < replacedSharedIds.size()
            || listPlans(root).stream()
                .flatMap(plan -> Plans.listNodes(plan).stream())
                .anyMatch(
                    node ->
                        node instanceof PlanNode.Shared shared
                            && replacedIds.contains(shared.id()));
  }

  public boolean hasSplitSharedInput() {
    return hasSplitSharedInput;
  }

  public ColumnAllocator getAllocator() {
    return allocator;
  }

  public Column allocate(String name, DataType type) {
    return allocator.allocate(name, type);
  }

  /** Returns a new column with the name and type of {@code column}. */
  public Column allocateLike(Column column) {
    return allocate(column.name(), column.type());
  }

  public List<Column> allocateLike(List<Column> columns) {
    return columns.stream().map(this::allocateLike).toList();
  }

  /** Returns a subquery's {@code value}, or NULL on the outer rows that are not {@code matched}. */
  Expression extendWithNull(Column matched, Expression value) {
    Expression unmatched = Expression.Constant.ofNull(value.type());
    unmatchedValues.add(unmatched);
    return new Expression.Case(List.of(matched), List.of(value), unmatched);
  }

  /** Returns whether {@code value} is a NULL of {@link #extendWithNull}, and not a written one. */
  public boolean isUnmatchedValue(Expression value) {
    return unmatchedValues.contains(value);
  }

  /** Marks {@code plan} so that all its copies return the same rows. */
  public PlanNode share(PlanNode plan) {
    inputKeysBySharedId.put(sharedCount, tableCount);
    return new PlanNode.Shared(sharedCount++, plan);
  }

  /** Returns a plan with the rows of {@code plan} that may be copied. */
  PlanNode shareUnlessRepeatable(PlanNode plan) {
    return PlanProperties.isRepeatable(plan) ? plan : share(plan);
  }

  /**
   * Keeps an enclosing subquery from evaluating a volatile {@code plan} for each outer row. A guard
   * would do that to other non-repeatable plans too.
   */
  public PlanNode shareIfVolatile(PlanNode plan) {
    return guardsSubqueries || PlanProperties.isVolatile(plan, Set.of())
        ? shareUnlessRepeatable(plan)
        : plan;
  }

  /** Limits the operators of each join input that {@link ErrorDeferral} copies. */
  void setMaxCopiedInputSize(int operatorCount) {
    maxCopiedInputSize = operatorCount;
  }

  /** A join can take several copies, so this leaves most of the limit on copied operators. */
  boolean canCopyJoinInput(PlanNode input) {
    int operatorCount = Plans.listNodes(input).size();
    return operatorCount <= maxCopiedInputSize
        && copiedNodeCount + operatorCount <= SqlLimits.MAX_COPIED_NODE_COUNT / 4;
  }

  /** Returns the identifier of a new recursive table, which no stored table has. */
  public long beginRecursiveTable() {
    long tableId = Long.MIN_VALUE + recursiveTables.size() + unfinishedTableIds.size();
    unfinishedTableIds.add(tableId);
    return tableId;
  }

  public void finishRecursiveTable(RecursiveTable table, int position) {
    unfinishedTableIds.remove(table.tableId());
    table.getTerms().forEach(PlanProperties::checkDepth);
    if (table.isCorrelated(unfinishedTableIds)) {
      throw SqlException.unsupported(
          "a recursive query that refers to an enclosing query", position);
    }
    recursiveTables.add(table);
  }

  /** Returns the tables so that each follows those that it reads. */
  public List<RecursiveTable> getRecursiveTables() {
    return List.copyOf(recursiveTables);
  }

  /** Returns {@code root} and the terms of the recursive tables. */
  public List<PlanNode> listPlans(PlanNode root) {
    List<PlanNode> plans = new ArrayList<>(List.of(root));
    recursiveTables.forEach(table -> plans.addAll(table.getTerms()));
    return plans;
  }

  public void countTable() {
    SqlLimits.checkTableCount(++tableCount, 0);
  }

  /** Records a use of a plan from {@link #share}, and returns whether it is the first. */
  public boolean isFirstUse(PlanNode.Shared plan) {
    return usedSharedIds.add(plan.id());
  }

  /**
   * Returns a copy of the repeatable {@code plan} that defines new columns and reads the same outer
   * ones.
   */
  public Copy copy(PlanNode plan) {
    Map<Column, Column> columns = new HashMap<>();
    for (PlanNode node : Plans.listNodes(plan)) {
      if (++copiedNodeCount > SqlLimits.MAX_COPIED_NODE_COUNT) {
        throw new TrivetException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "the statement's CTEs and subqueries expand beyond the limit of "
                + SqlLimits.MAX_COPIED_NODE_COUNT
                + " operators");
      }
      node.outputs().forEach(column -> columns.computeIfAbsent(column, this::allocateLike));
    }
    return new Copy(
        PlanCopies.copyPlan(plan, column -> columns.getOrDefault(column, column), allocator),
        columns);
  }

  /** Returns the placeholder column that stands for {@code subquery} in expressions. */
  public Column addSubquery(Subquery subquery) {
    Column placeholder = allocate("subquery", subquery.expression().type());
    subqueries.put(placeholder, subquery);
    return placeholder;
  }

  /**
   * Returns a placeholder for {@code value}. It is evaluated once however often it is repeated, and
   * is never merged with an equal expression.
   */
  public Column isolateValue(Expression value) {
    return addSubquery(new Subquery(Subquery.Kind.SCALAR, Plans.SINGLE_ROW, value));
  }

  public @Nullable Subquery findSubquery(Expression placeholder) {
    return placeholder instanceof Column column ? subqueries.get(column) : null;
  }

  public void replaceSubquery(Column placeholder, Subquery subquery) {
    subqueries.put(placeholder, subquery);
  }

  public boolean containsSubquery(Expression expression) {
    return !subqueries.isEmpty()
        && Expressions.findColumns(expression).stream().anyMatch(subqueries::containsKey);
  }

  /** Returns the subquery to join for {@code placeholder}: a copy if it was joined before. */
  Subquery takeSubquery(Column placeholder) {
    Subquery subquery = Objects.requireNonNull(subqueries.get(placeholder));
    if (joinedPlaceholders.add(placeholder)) {
      return subquery;
    }
    Copy copy = copy(subquery.plan());
    return new Subquery(subquery.kind(), copy.plan(), copy.rewrite(subquery.expression()));
  }

  /** A copied plan, and the copy of each column that the original defines. */
  public record Copy(PlanNode plan, Map<Column, Column> columns) {
    public Expression rewrite(Expression expression) {
      return Expressions.substitute(expression, columns);
    }

    public Column getColumn(Column original) {
      return columns.getOrDefault(original, original);
    }
  }
}
