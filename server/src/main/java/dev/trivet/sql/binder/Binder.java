package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RelationName;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.TableReferences;
import dev.trivet.sql.planner.ErrorDeferral;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.PlanProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Binds one statement. */
public final class Binder {
  private final BindContext context;

  public Binder(CatalogSnapshot snapshot, SessionContext session, Parameters parameters) {
    this(new BindContext(snapshot, session, parameters, false));
  }

  private Binder(BindContext context) {
    this.context = context;
  }

  public BoundQuery bindQuery(Query query) {
    Relation relation = new QueryBinder(context).bindQuery(query, Scope.EMPTY);
    PlanNode root = finishPlan(relation.plan());
    if (!relation.order().isEmpty()
        && !(root instanceof PlanNode.Sort sort && sort.keys().equals(relation.order()))) {
      root = new PlanNode.Sort(root, relation.order(), 0, PlanNode.Sort.NO_LIMIT);
    }
    return createBoundQuery(root, relation, () -> createGuardedBinder().bindQuery(query));
  }

  /** Binds the query of CREATE TABLE AS, whose result columns have their declared types. */
  public BoundQuery bindStoredQuery(Query query) {
    BoundQuery bound = bindQuery(query);
    return castResults(
        query,
        bound,
        DeclaredTypes.deriveFoldedTypes(bound.root(), bound.resultColumns(), context.getTyping()));
  }

  private BoundQuery castResults(Query query, BoundQuery bound, List<DataType> types) {
    List<Expression> values = new ArrayList<>();
    for (DataType type : types) {
      values.add(
          context.getTyping().castImplicitly(bound.resultColumns().get(values.size()), type));
    }
    PlanBuilder builder = new PlanBuilder(context.getPlans(), bound.root());
    List<Column> columns = builder.addDistinctColumns(values, bound.names());
    return createBoundQuery(
        builder.getPlan(),
        Relation.of(builder.getPlan(), columns, bound.names()),
        () -> {
          Binder guarded = createGuardedBinder();
          return guarded.castResults(query, guarded.bindQuery(query), types);
        });
  }

  public BoundInsert bindInsert(Statement.Insert insert) {
    Table table = resolveTable(insert.table(), Privilege.INSERT);
    Relation rows = new InsertBinder(context, table, insert).bindRows();
    return new BoundInsert(
        table,
        createBoundQuery(
            finishPlan(rows.plan()), rows, () -> createGuardedBinder().bindInsert(insert).query()));
  }

  /** See {@link RowChangeBinder#bindChange}. */
  public BoundQuery bindRowChange(Table table, Statement.ChangeRows change) {
    return bindRows(table, binder -> binder.bindChange(change));
  }

  /** See {@link RowChangeBinder#bindWithdrawal}. */
  public BoundQuery bindWithdrawal(Table table, long labelId) {
    return bindRows(table, binder -> binder.bindWithdrawal(labelId));
  }

  /** See {@link RowChangeBinder#bindReplacedRows}. */
  public BoundQuery bindReplacedRows(Table updatedRows) {
    return bindRows(updatedRows, RowChangeBinder::bindReplacedRows);
  }

  /**
   * Binds the engine's own query of {@code tables}, by their names in it. It needs no privilege.
   */
  public BoundQuery bindInternalQuery(Query query, Map<String, Table> tables) {
    Scope scope = Scope.EMPTY;
    for (Map.Entry<String, Table> entry : new TreeMap<>(tables).entrySet()) {
      Relation scan =
          new RelationBinder(context).bindScan(entry.getValue(), entry.getValue().layout());
      scope =
          scope.addCommonTable(entry.getKey(), Relation.of(context.getPlans().share(scan.plan())));
    }
    Relation rows = new QueryBinder(context).bindQuery(query, scope);
    return createBoundQuery(
        finishPlan(rows.plan()),
        rows,
        () -> createGuardedBinder().bindInternalQuery(query, tables));
  }

  private BoundQuery bindRows(Table table, Function<RowChangeBinder, Relation> step) {
    Relation rows = step.apply(new RowChangeBinder(context, table));
    return createBoundQuery(
        finishPlan(rows.plan()), rows, () -> createGuardedBinder().bindRows(table, step));
  }

  /** Returns the view's query with the present names of the relations that it reads. */
  public String getViewText(View view) {
    if (view.originalKeys().isEmpty()) {
      return view.sql();
    }
    List<DataType> _ = getViewTypes(view);
    Map<Integer, List<String>> newNames = new HashMap<>();
    for (String key : view.originalKeys().keySet()) {
      RelationName name = context.getSnapshot().getState().schemas().getName(key);
      context
          .getRelationPositions(view, key)
          .forEach(position -> newNames.put(position, List.of(name.schema(), name.name())));
    }
    return TableReferences.renameTables(view.sql(), newNames);
  }

  public List<DataType> getViewTypes(View view) {
    context.omitSystemRows();
    Relation rows = new RelationBinder(context).bindView(view);
    return DeclaredTypes.deriveTypes(rows.plan(), rows.columns(), context.getTyping());
  }

  /** Returns the stored table that {@code name} denotes, if the user has all {@code privileges}. */
  public Table resolveTable(QualifiedName name, Privilege... privileges) {
    Table table = new RelationBinder(context).resolveTable(name);
    for (Privilege privilege : privileges) {
      context.requirePrivilege(table.name(), privilege);
    }
    return table;
  }

  public Table resolveTarget(Statement.ChangeRows change) {
    return resolveTable(change.table(), change.isUpdate() ? Privilege.UPDATE : Privilege.DELETE);
  }

  /** Returns the schema of each unqualified relation name that has been bound. */
  public Map<String, String> getResolvedSchemas() {
    return Map.copyOf(context.getResolvedSchemas());
  }

  /**
   * Evaluates an argument of EXECUTE or CALL. If {@code type} is UNKNOWN, it keeps its own type.
   */
  public Constant bindConstant(SqlExpression syntax, DataType type) {
    ExpressionBinder binder = new ExpressionBinder(context, Scope.EMPTY, "an argument list");
    Expression value = binder.bind(syntax);
    return binder.evaluate(
        type.equals(DataType.UNKNOWN)
            ? value
            : context.getTyping().castForAssignment(value, type, "parameter"),
        syntax.position());
  }

  private PlanNode finishPlan(PlanNode plan) {
    PlanProperties.checkDepth(plan);
    return context.getPlans().isGuarded()
        ? ErrorDeferral.deferErrors(context.getPlans(), plan)
        : plan;
  }

  private Binder createGuardedBinder() {
    return new Binder(
        new BindContext(
            context.getSnapshot(), context.getSession(), context.getParameters(), true));
  }

  private BoundQuery createBoundQuery(
      PlanNode root, Relation relation, Supplier<BoundQuery> guardedQuery) {
    PlanProperties.checkDepth(root);
    PlanContext plans = context.getPlans();
    boolean hasGuardedPlan =
        !plans.isGuarded()
            && (plans.hasUnguardedSubquery()
                || plans.getRecursiveTables().stream()
                    .flatMap(table -> table.getTerms().stream())
                    .anyMatch(ErrorDeferral::isApplicable)
                || ErrorDeferral.isApplicable(relation.plan()));
    return new BoundQuery(
        root,
        relation.columns(),
        DeclaredTypes.deriveTypes(root, relation.columns(), context.getTyping()),
        relation.names(),
        context.getPlans().getAllocator(),
        Set.copyOf(context.getRelationNames()),
        plans.getRecursiveTables().stream().map(table -> table.mapTerms(this::finishPlan)).toList(),
        hasGuardedPlan ? guardedQuery : null);
  }
}
