package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableConstraints;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.planner.ErrorDeferral;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.PlanProperties;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Binds one statement, and returns no plan that needs a privilege which the session lacks. */
public final class Binder {
  private final BindContext context;
  private final boolean checksPrivileges;

  public Binder(CatalogSnapshot snapshot, SessionContext session, Parameters parameters) {
    this(new BindContext(snapshot, session, parameters, false), true);
  }

  /** Binds a statement again, whose privileges the first binding has checked. */
  Binder(BindContext context) {
    this(context, false);
  }

  private Binder(BindContext context, boolean checksPrivileges) {
    this.context = context;
    this.checksPrivileges = checksPrivileges;
  }

  /** Returns a binder for plans that never run. As in PostgreSQL, they need no table privilege. */
  public Binder forDescription() {
    return new Binder(context, false);
  }

  public BoundQuery bindQuery(Query query) {
    return bindQuery(query, Map.of());
  }

  /** Binds a query in which the keys of {@code tables} denote these, without a privilege check. */
  public BoundQuery bindQuery(Query query, Map<String, Table> tables) {
    Map<String, Relation> scans = new HashMap<>();
    new TreeMap<>(tables)
        .forEach(
            (name, table) ->
                scans.put(
                    name,
                    Relation.of(
                        context
                            .getPlans()
                            .share(
                                new RelationBinder(context)
                                    .bindScan(table, table.layout())
                                    .plan()))));
    context.getSettings().prepareBinding(query, context);
    Relation relation =
        context
            .getObjectIdentifiers()
            .convertResults(
                new QueryBinder(context).bindQuery(query, Scope.EMPTY.withCommonTables(scans)));
    PlanNode root = finishPlan(relation);
    if (!relation.resultOrder().isEmpty()
        && !(root instanceof PlanNode.Sort sort && sort.keys().equals(relation.resultOrder()))) {
      root = new PlanNode.Sort(root, relation.resultOrder(), 0, PlanNode.Sort.NO_LIMIT);
    }
    return createBoundQuery(root, relation, guarded -> guarded.bindQuery(query, tables));
  }

  /** Returns what the catalog stores of a view, after {@link #bindQuery} of its query. */
  public ViewText createViewText(Statement.CreateView create) {
    return ViewText.create(create, context);
  }

  /** Binds the query of CREATE TABLE AS, whose result columns have their declared types. */
  public BoundQuery bindStoredQuery(Statement.CreateTableAs create) {
    Query query = create.query();
    BoundQuery bound = bindQuery(query);
    return castResults(
        bound,
        deriveStoredTypes(query, bound, create.withData()),
        guarded -> guarded.bindQuery(query));
  }

  /** Binds the query of a materialized view, with the types of the view's columns. */
  public BoundQuery bindRefresh(Table view) {
    View query = view.findQuery().orElseThrow();
    return castResults(
        bindViewQuery(query), view.layout().getTypes(), guarded -> guarded.bindViewQuery(query));
  }

  private BoundQuery bindViewQuery(View query) {
    query.dependencyIds().forEach(context::addReadRelation);
    Relation rows = new RelationBinder(context).bindView(query);
    return createBoundQuery(finishPlan(rows), rows, guarded -> guarded.bindViewQuery(query));
  }

  /**
   * Returns the column types for the rows of {@code bound}, which {@link #bindQuery} has returned.
   * PostgreSQL folds constants only if it runs the query.
   */
  public List<DataType> deriveStoredTypes(Query query, BoundQuery bound, boolean foldsConstants) {
    BindContext binding = context;
    Relation rows = Relation.of(bound.root(), bound.resultColumns(), bound.names());
    if (context.getTyping().hasConditional()) {
      binding = context.createRebinding(false);
      binding.getTyping().enableFoldingMarkers();
      rows =
          binding
              .getObjectIdentifiers()
              .convertResults(new QueryBinder(binding).bindQuery(query, Scope.EMPTY));
      binding.getTyping().getBarriers().removeTrivialScan(query, rows);
    }
    // This also refuses the types that no column can have.
    List<DataType> foldedTypes =
        DeclaredTypes.deriveFoldedTypes(rows.plan(), rows.columns(), binding.getTyping());
    return foldsConstants
        ? foldedTypes
        : DeclaredTypes.deriveTypes(rows.plan(), rows.columns(), binding.getTyping());
  }

  private BoundQuery castResults(
      BoundQuery bound, List<DataType> types, Function<Binder, BoundQuery> bindSource) {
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
        guarded -> guarded.castResults(bindSource.apply(guarded), types, bindSource));
  }

  public BoundInsert bindInsert(Statement.Insert insert) {
    Table table = context.getResolver().getWritableTable(insert.table());
    context.getRelationUses().add(new RelationUse(table, Privilege.INSERT, null, 0));
    InsertBinder binder = new InsertBinder(context, table, insert);
    Relation rows = binder.bindRows();
    return new BoundInsert(
        table,
        createBoundQuery(finishPlan(rows), rows, guarded -> guarded.bindInsert(insert).query()),
        binder.getAbsentIndexes());
  }

  /** See {@link RowChangeBinder#bindChange} and {@link MergeBinder#bindActions}. */
  public BoundQuery bindRowChange(Table table, Statement.RowModification statement) {
    return switch (statement) {
      case Statement.ChangeRows change -> bindRows(table, binder -> binder.bindChange(change));
      case Statement.Merge merge ->
          bindRelation(binding -> new MergeBinder(binding, table, merge).bindActions(merge));
      case Statement.Upsert upsert ->
          bindRelation(binding -> new MergeBinder(binding, table, upsert).bindActions(upsert));
    };
  }

  /** See {@link MergeActionBinder#bindDuplicate}. */
  public BoundQuery bindMergeDuplicate(Table actions) {
    return bindRelation(binding -> new MergeActionBinder(binding, actions).bindDuplicate());
  }

  /** See {@link MergeActionBinder#bindOldRows}. */
  public BoundQuery bindMergeOldRows(Table actions) {
    return bindRelation(binding -> new MergeActionBinder(binding, actions).bindOldRows());
  }

  /** See {@link MergeActionBinder#bindNewRows}. */
  public BoundQuery bindMergeNewRows(Table actions) {
    return bindRelation(binding -> new MergeActionBinder(binding, actions).bindNewRows());
  }

  /** See {@link RewriteBinder#bindRows}. */
  public BoundQuery bindRewrite(Table table, List<ColumnSource> sources, TableLayout layout) {
    return bindRelation(binding -> new RewriteBinder(binding, table).bindRows(sources, layout));
  }

  /** See {@link RewriteBinder#bindFirstNull}. */
  public BoundQuery bindFirstNull(Table table, ColumnSource source, ColumnLayout column) {
    return bindRelation(binding -> new RewriteBinder(binding, table).bindFirstNull(source, column));
  }

  /** See {@link CheckBinder#bindCondition}. */
  public Expression bindCheck(Table table, String sql, ZoneId zone) {
    String schemaName = context.getSnapshot().getState().getSchema(table).getLocalName();
    return new CheckBinder(context, table, schemaName).bindCondition(sql, zone);
  }

  /** See {@link CheckBinder#bindFailedCheck}. */
  public BoundQuery bindFailedCheck(Table table, List<Constraint> checks) {
    return bindRelation(binding -> new CheckBinder(binding, table, null).bindFailedCheck(checks));
  }

  /** See {@link CheckBinder#bindFailingRow}. */
  public BoundQuery bindFailingRow(Table table, Constraint check) {
    return bindRelation(binding -> new CheckBinder(binding, table, null).bindFailingRow(check));
  }

  /** See {@link DefaultBinder#defineDefault}. */
  public Optional<TableConstraints.ColumnDefault> defineDefault(String sql, ColumnLayout column) {
    return DefaultBinder.defineDefault(context, sql, column);
  }

  public Expression bindDefault(TableConstraints.ColumnDefault stored, ColumnLayout column) {
    return DefaultBinder.bindDefault(context, stored, column);
  }

  /**
   * Returns the defaults of those columns that have one and that are {@code isSelected}, by index.
   */
  public Map<Integer, Expression> bindDefaults(Table table, IntPredicate isSelected) {
    return bindDefaults(table, isSelected, new DefaultBinder(context, table)::bindColumn);
  }

  /** Like {@link #bindDefaults}, with {@link DefaultBinder#bindAssignedColumn}. */
  public Map<Integer, Expression> bindAssignedDefaults(Table table, IntPredicate isSelected) {
    return bindDefaults(table, isSelected, new DefaultBinder(context, table)::bindAssignedColumn);
  }

  private static Map<Integer, Expression> bindDefaults(
      Table table, IntPredicate isSelected, Function<Integer, Expression> bindColumn) {
    List<String> names = table.getColumnNames();
    return table.getConstraints().defaults().keySet().stream()
        .map(names::indexOf)
        .filter(isSelected::test)
        .collect(Collectors.toMap(index -> index, bindColumn));
  }

  /** See {@link RowChangeBinder#bindWithdrawal}. */
  public BoundQuery bindWithdrawal(Table table, long labelId) {
    return bindRows(table, binder -> binder.bindWithdrawal(labelId));
  }

  /** See {@link RowChangeBinder#bindReplacedRows}. */
  public BoundQuery bindReplacedRows(Table updatedRows) {
    return bindRows(updatedRows, RowChangeBinder::bindReplacedRows);
  }

  /** See {@link AddressTranslationBinder}. */
  public BoundQuery bindAddressTranslation(Table deletions, Table oldRows, Table newRows) {
    Relation rows = new AddressTranslationBinder(context, deletions, oldRows, newRows).bindWords();
    return createBoundQuery(
        finishPlan(rows),
        rows,
        guarded -> guarded.bindAddressTranslation(deletions, oldRows, newRows));
  }

  private BoundQuery bindRows(Table table, Function<RowChangeBinder, Relation> step) {
    return bindRelation(binding -> step.apply(new RowChangeBinder(binding, table)));
  }

  private BoundQuery bindRelation(Function<BindContext, Relation> step) {
    Relation rows = step.apply(context);
    return createBoundQuery(finishPlan(rows), rows, guarded -> guarded.bindRelation(step));
  }

  public List<DataType> getViewTypes(View view) {
    context.omitVirtualRows();
    Relation rows = new RelationBinder(context).bindView(view);
    return DeclaredTypes.deriveTypes(rows.plan(), rows.columns(), context.getTyping());
  }

  private void checkPrivileges() {
    if (checksPrivileges) {
      context
          .getRelationUses()
          .forEach(use -> use.checkPrivilege(context.getSession().getAccess()));
      context.getRelationUses().forEach(RelationUse::checkPopulated);
    }
  }

  /**
   * Evaluates an argument of EXECUTE or CALL. If {@code type} is UNKNOWN, it keeps its own type.
   */
  public Constant bindConstant(SqlExpression syntax, DataType type) {
    ExpressionBinder binder = new ExpressionBinder(context, Scope.EMPTY, "an argument list");
    Expression value = binder.bind(syntax);
    checkPrivileges();
    return binder.evaluate(
        type.equals(DataType.UNKNOWN)
            ? value
            : context.getTyping().castForAssignment(value, type, "parameter"),
        syntax.position());
  }

  private PlanNode finishPlan(Relation relation) {
    PlanProperties.checkDepth(relation.plan());
    if (context.getPlans().isGuarded()) {
      context.getPlans().detectSplitSharedInput(relation.plan());
    }
    return deferErrorsIfGuarded(relation.plan());
  }

  private PlanNode deferErrorsIfGuarded(PlanNode plan) {
    return context.getPlans().isGuarded()
        ? ErrorDeferral.deferErrors(context.getPlans(), plan)
        : plan;
  }

  private BoundQuery createBoundQuery(
      PlanNode root, Relation relation, Function<Binder, BoundQuery> bindStatement) {
    checkPrivileges();
    PlanProperties.checkDepth(root);
    return new BoundQuery(
        root,
        relation.columns(),
        DeclaredTypes.deriveTypes(root, relation.columns(), context.getTyping()),
        relation.names(),
        context.getPlans().getAllocator(),
        context.getRelationIds(),
        new CatalogArrays(context).findVectorColumns(root, relation.columns()),
        context.getPlans().getRecursiveTables().stream()
            .map(table -> table.mapTerms(this::deferErrorsIfGuarded))
            .toList(),
        !context.getPlans().isGuarded()
                && (context.isRestrictedRead()
                    || context.getPlans().hasUnguardedSubquery()
                    || context.getPlans().listPlans(relation.plan()).stream()
                        .anyMatch(ErrorDeferral::isApplicable))
            ? new GuardedRetry(context, bindStatement)
            : null,
        context.isRestrictedRead());
  }
}
