package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.Casts;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.FromItem;
import dev.trivet.sql.ast.FromItem.JoinedTables;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.binder.Namespace.NamedColumn;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.PlanProperties;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
  private final BindContext context;
  private final Scope outer;

  FromBinder(BindContext context, Scope outer) {
    this.context = context;
    this.outer = outer;
  }

  /** The result may lack rows that fail {@code where}, which the caller must still apply. */
  Source bindFiltered(List<FromItem> items, @Nullable SqlExpression where) {
    return items.size() == 1 && items.getFirst() instanceof FromItem.NamedTable table
        ? new RelationBinder(context).bind(table.name(), outer, where)
        : bindAll(items);
  }

  Source bindAll(List<FromItem> items) {
    if (items.isEmpty()) {
      return new Source(Plans.SINGLE_ROW, Namespace.EMPTY, List.of(), List.of());
    }
    Source result = bindItem(items.getFirst(), Namespace.EMPTY);
    for (FromItem item : items.subList(1, items.size())) {
      Source right = createRightBinder(result).bindItem(item, result.namespace());
      PlanNode joined = join(JoinType.INNER, result.plan(), right.plan(), Constant.TRUE);
      result =
          createJoinedSource(
              joined, result.namespace().merge(right.namespace()), JoinType.INNER, result, right);
    }
    return result;
  }

  private FromBinder createRightBinder(Source left) {
    return new FromBinder(
        context, outer.markUnreachableIf(context.isEmptyCatalogPlan(left.plan())));
  }

  /** {@code preceding} holds the items to the left, which only a LATERAL item can see. */
  private Source bindItem(FromItem item, Namespace preceding) {
    return switch (item) {
      case FromItem.NamedTable table -> new RelationBinder(context).bind(table.name(), outer);
      case FromItem.PastTable table -> new PastTableBinder(context).bindTable(table, outer);
      case FromItem.SampledTable sample ->
          new SampleBinder(context, sample, outer)
              .bindSample(() -> bindItem(sample.table(), preceding));
      case FromItem.DerivedTable table -> {
        context.getPlans().countTable();
        Scope scope = table.lateral() ? outer.nest(preceding) : outer;
        yield Source.of(new QueryBinder(context).bindSource(table.query(), scope));
      }
      case FromItem.TableFunction function ->
          bindFunction(function, function.call().name(), preceding);
      case FromItem.Aliased aliased -> bindAliased(aliased, preceding);
      case JoinedTables join -> bindJoin(join, preceding);
    };
  }

  private Source bindFunction(FromItem.TableFunction function, String name, Namespace preceding) {
    context.getPlans().countTable();
    FunctionCall call = function.call();
    // This function's result is a constant, which the catalog defines as a table.
    Source source =
        call.name().equals("pg_get_keywords") && call.arguments().isEmpty()
            ? new RelationBinder(context)
                .bind(new QualifiedName("pg_catalog", call.name(), call.position()), outer)
            : Source.of(new TableFunctions(context, outer.nest(preceding)).bind(function, name));
    return source.withNamespace(source.namespace().nameTable(null, name));
  }

  private Source bindAliased(FromItem.Aliased aliased, Namespace preceding) {

    Source source =
        aliased.item() instanceof FromItem.TableFunction function
            ? bindFunction(function, aliased.alias(), preceding)
            : bindItem(aliased.item(), preceding);
    List<NamedColumn> columns = source.namespace().columns();
    List<String> names =
        OutputNames.applyAliases(
            columns.stream().map(NamedColumn::name).toList(),
            aliased.columnNames(),
            aliased.alias(),
            aliased.position());
    List<Column> outputs = columns.stream().map(NamedColumn::column).toList();
    context.reportAlias(aliased, outputs);
    return source.withNamespace(Namespace.of(names, outputs).nameTable(null, aliased.alias()));
  }

  private Source bindJoin(JoinedTables join, Namespace preceding) {
    Source left = bindItem(join.left(), preceding);
    FromBinder rightBinder = join.type().keepsUnmatchedRight() ? this : createRightBinder(left);
    Source right = rightBinder.bindItem(join.right(), preceding.appendLateral(left.namespace()));
    if (join.type().keepsUnmatchedRight()
        && !PlanProperties.findReadColumns(right.plan(), left.plan().outputs()).isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the join type must be INNER or LEFT for a LATERAL reference",
          join.position());
    }
    if (join.natural() || !join.usingColumns().isEmpty()) {
      return bindUsing(join, left, right);
    }
    Namespace namespace = left.namespace().merge(right.namespace());
    Scope scope =
        outer
            .nest(namespace)
            .markUnreachableIf(
                context.isEmptyCatalogPlan(left.plan())
                    || context.isEmptyCatalogPlan(right.plan()));
    Expression condition =
        join.condition() == null
            ? Constant.TRUE
            : new ExpressionBinder(context, scope, "JOIN/ON").bindCondition(join.condition());
    return createJoinedSource(
        join(join.type(), left.plan(), right.plan(), condition),
        namespace,
        join.type(),
        left,
        right);
  }

  /**
   * The result has the order of a nested loop, which is PostgreSQL's only plan for a LATERAL join
   * and for one without an equality, and a possible plan for the others. Its outer input is the
   * preserved one.
   */
  private static Source createJoinedSource(
      PlanNode plan, Namespace namespace, JoinType type, Source left, Source right) {
    if (left.order().isEmpty() && right.order().isEmpty()) {
      return new Source(plan, namespace, List.of(), List.of());
    }
    // The rows of one evaluation of the right input stay adjacent.
    List<SortKey> outerKeys =
        PlanProperties.findReadColumns(right.plan(), left.plan().outputs()).stream()
            .map(column -> new SortKey(column, false, false))
            .toList();
    boolean sortsResult =
        !outerKeys.isEmpty()
            || PlanProperties.hasAtMostOneRow(left.plan())
            || PlanProperties.hasAtMostOneRow(right.plan());
    BinaryOperator<List<SortKey>> combineKeys =
        (leftKeys, rightKeys) ->
            type == JoinType.RIGHT
                ? Plans.refineOrder(rightKeys, leftKeys)
                : Plans.refineOrder(Plans.refineOrder(leftKeys, outerKeys), rightKeys);
    boolean hasResultOrder =
        Stream.of(left, right)
            .anyMatch(
                input ->
                    !input.resultOrder().isEmpty()
                        && !PlanProperties.hasAtMostOneRow(input.plan()));
    return new Source(
        plan,
        namespace,
        combineKeys.apply(left.order(), right.order()),
        sortsResult && hasResultOrder
            ? combineKeys.apply(left.resultOrder(), right.resultOrder())
            : List.of());
  }

  PlanNode join(JoinType type, PlanNode left, PlanNode right, Expression condition) {
    if (context.getPlans().containsSubquery(condition)) {
      return joinWithSubquery(type, left, right, condition);
    }
    PlanBuilder builder = new PlanBuilder(context.getPlans(), left);
    builder.addJoin(type, right, condition);
    return builder.getPlan();
  }

  /** An outer join's condition becomes a filter of the nullable side, which is then lateral. */
  private PlanNode joinWithSubquery(
      JoinType type, PlanNode left, PlanNode right, Expression condition) {
    return switch (type) {
      case INNER -> filter(join(type, left, right, Constant.TRUE), condition);
      case LEFT ->
          join(
              type,
              left,
              filter(context.getPlans().shareIfVolatile(right), condition),
              Constant.TRUE);
      case RIGHT ->
          join(
              JoinType.LEFT,
              right,
              filter(context.getPlans().shareIfVolatile(left), condition),
              Constant.TRUE);
      default -> throw SqlException.unsupported("a subquery in the condition of a FULL JOIN", 0);
    };
  }

  private PlanNode filter(PlanNode plan, Expression condition) {
    PlanBuilder builder = new PlanBuilder(context.getPlans(), plan);
    builder.addFilter(condition);
    return builder.getPlan();
  }

  /** Each USING column appears once, before the other columns of both sides. */
  private Source bindUsing(JoinedTables join, Source left, Source right) {
    List<String> names =
        join.natural()
            ? findCommonNames(left, right)
            : join.usingColumns().stream()
                .map(name -> Namespace.resolveName(left.namespace().columns(), name))
                .toList();
    TableDefinitions.checkDistinct(names);
    List<Expression> equalities = new ArrayList<>();
    List<Expression> merged = new ArrayList<>();
    for (String name : names) {
      Column leftColumn = findUsingColumn(left, name, "left", join.position());
      Column rightColumn = findUsingColumn(right, name, "right", join.position());
      merged.add(mergeColumns(join.type(), left, leftColumn, right, rightColumn));
      equalities.add(context.getTyping().resolveCall("=", leftColumn, rightColumn));
    }
    PlanNode joined =
        join(join.type(), left.plan(), right.plan(), Expressions.combineConjuncts(equalities));
    PlanBuilder builder = new PlanBuilder(context.getPlans(), joined);
    List<Column> mergedColumns = builder.addDistinctColumns(merged, names);
    context.getObjectIdentifiers().recordCopies(merged, mergedColumns);
    Namespace common = Namespace.of(names, mergedColumns);
    List<NamedColumn> others =
        Stream.concat(left.namespace().columns().stream(), right.namespace().columns().stream())
            .filter(column -> !names.contains(column.name()))
            .toList();
    Namespace namespace =
        left.namespace().merge(right.namespace(), Plans.concatenate(common.columns(), others));
    return createJoinedSource(builder.getPlan(), namespace, join.type(), left, right);
  }

  private Expression mergeColumns(
      JoinType joinType, Source leftSource, Column left, Source rightSource, Column right) {
    DataType type = Casts.findCommonType("JOIN/USING", List.of(left, right));
    if (type.precision() > 0
        && !deriveDeclaredType(leftSource, left).equals(deriveDeclaredType(rightSource, right))) {
      type = type.withoutModifiers();
    }
    Expression leftValue = context.getTyping().castImplicitly(left, type);
    Expression rightValue = context.getTyping().castImplicitly(right, type);
    return switch (joinType) {
      case FULL -> new Expression.Coalesce(List.of(leftValue, rightValue));
      case RIGHT -> rightValue;
      case INNER ->
          hasType(leftSource, left, type) || !hasType(rightSource, right, type)
              ? leftValue
              : rightValue;
      default -> leftValue;
    };
  }

  private boolean hasType(Source source, Column column, DataType type) {
    if (DeclaredTypes.isQualifiedInterval(source.plan(), column, context.getTyping())) {
      return false;
    }
    return column.type().equals(type) || deriveDeclaredType(source, column).equals(type);
  }

  private DataType deriveDeclaredType(Source source, Column column) {
    return DeclaredTypes.deriveTypes(source.plan(), List.of(column), context.getTyping())
        .getFirst();
  }

  private static List<String> findCommonNames(Source left, Source right) {
    List<String> rightNames = right.namespace().columns().stream().map(NamedColumn::name).toList();
    return left.namespace().columns().stream()
        .map(NamedColumn::name)
        .filter(rightNames::contains)
        .distinct()
        .toList();
  }

  private static Column findUsingColumn(Source source, String name, String side, int position) {
    return Namespace.findColumn(source.namespace().columns(), name, position)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" specified in USING clause does not exist in %s table"
                        .formatted(name, side),
                    position));
  }
}
