package dev.trivet.sql.binder;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import dev.trivet.storage.table.HiddenColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds the queries of a DELETE or an UPDATE. The statistics of {@code table} cover its hidden
 * columns.
 */
record RowChangeBinder(BindContext context, Table table, DefaultBinder defaults) {
  private static final int ADDRESS_COLUMN_COUNT = HiddenColumn.COUNT - HiddenColumn.STORED_COUNT;

  /** The addresses are distinct, so the sum of their bits is their union. */
  private static final String WORDS_QUERY =
      """
      SELECT section_key, load_id, word_index, sum(row_bits)::bigint, count(*)
      FROM addresses AS a (section_key, load_id, word_index, row_bits)
      GROUP BY 1, 2, 3""";

  RowChangeBinder(BindContext context, Table table) {
    this(context, table, new DefaultBinder(context, table));
  }

  /**
   * Returns the rows of a DELETE's deletion load, or an UPDATE's new rows with the hidden columns
   * of the old ones. A row that joins several times is changed once.
   */
  Relation bindChange(Statement.ChangeRows change) {
    Scope outer = new QueryBinder(context).bindCommonTables(change.commonTables(), Scope.EMPTY);
    Relation target = bindTarget(change.isUpdate() ? Privilege.UPDATE : Privilege.DELETE);
    Namespace names = createNamespace(target, change.alias());
    PlanBuilder builder = new PlanBuilder(context.getPlans(), target.plan());
    boolean hasJoin = !change.from().isEmpty();
    if (hasJoin) {
      Source joined = new FromBinder(context, outer).bindAll(change.from());
      names = names.merge(joined.namespace());
      builder.addJoin(JoinType.INNER, joined.plan(), Constant.TRUE);
    }
    Scope scope = outer.nest(names);
    if (change.where() != null) {
      builder.addFilter(
          new ExpressionBinder(context, scope, "WHERE").bindCondition(change.where()));
    }
    List<Expression> values = bindValues(change.assignments(), target, scope);
    recordColumnReads(target);
    List<Column> address = getAddress(target);
    if (!change.isUpdate()) {
      return groupAddresses(
          hasJoin ? Plans.distinct(builder.getPlan(), address) : builder.getPlan(), address);
    }
    List<Column> columns = builder.addDistinctColumns(values, target.names());
    PlanNode plan = builder.getPlan();
    if (hasJoin) {
      plan =
          Plans.limitRank(
              Plans.rank(context.getPlans(), plan, "row_number", address, List.of()), 0, 1);
    }
    return Relation.of(plan, columns, target.names());
  }

  /** Returns the rows of the deletion load that withdraws a label. */
  Relation bindWithdrawal(long labelId) {
    Relation target = bindTarget(Privilege.DELETE);
    Expression hasLabel =
        context
            .getTyping()
            .resolveCall(
                "=",
                target.columns().get(table.layout().columns().size()),
                Constant.ofLong(DataType.BIGINT, labelId));
    return groupAddresses(Plans.filter(target.plan(), List.of(hasLabel)), getAddress(target));
  }

  /**
   * Returns the rows of an UPDATE's deletion load, if {@code table} has what {@link #bindChange}
   * returned.
   */
  Relation bindReplacedRows() {
    Relation rows = new RelationBinder(context).bindScan(table, table.layout());
    return groupAddresses(rows.plan(), getAddress(rows));
  }

  Namespace createNamespace(Relation target, @Nullable String alias) {
    Relation visible = target.selectFirstColumns(table.layout().columns().size());
    return Namespace.of(visible.names(), visible.columns())
        .nameTable(
            alias == null ? context.getSnapshot().getState().getSchema(table).getLocalName() : null,
            alias == null ? table.name() : alias);
  }

  /** Requires SELECT if an expression that is already bound reads a column of {@code target}. */
  void recordColumnReads(Relation target) {
    if (!Collections.disjoint(context.getReferencesFrom(0), target.columns())) {
      requirePrivilege(Privilege.SELECT);
    }
  }

  void requirePrivilege(Privilege privilege) {
    context.getRelationUses().add(new RelationUse(table, privilege, null, 0));
  }

  private Relation bindTarget(Privilege privilege) {
    requirePrivilege(privilege);
    return bindTargetScan();
  }

  Relation bindTargetScan() {
    context.getPlans().countTable();
    context.addReadRelation(table.id());
    return new RelationBinder(context)
        .bindScan(table, HiddenColumn.extendLayout(table.layout(), HiddenColumn.COUNT));
  }

  List<Expression> bindValues(
      List<Statement.Assignment> assignments, Relation target, Scope scope) {
    List<Expression> values = new ArrayList<>(target.columns());
    Set<Integer> assignedIndexes = new LinkedHashSet<>();
    for (Statement.Assignment assignment : assignments) {
      int index =
          TableDefinitions.findColumnIndexes(table, List.of(assignment.columnName())).getFirst();
      if (!assignedIndexes.add(index)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "multiple assignments to same column \"" + assignment.columnName() + "\"",
            assignment.value().position());
      }
    }
    Iterator<Expression> assignedValues =
        new ExpressionBinder(context, scope, "UPDATE")
            .bindForAssignment(
                assignments.stream().map(Statement.Assignment::value).toList(),
                assignedIndexes.stream().map(target.columns()::get).toList(),
                index -> defaults.bindAssignedColumn(List.copyOf(assignedIndexes).get(index)))
            .iterator();
    assignedIndexes.forEach(index -> values.set(index, assignedValues.next()));
    return values;
  }

  Relation groupAddresses(PlanNode plan, List<Column> address) {
    return queryAddresses(WORDS_QUERY, plan, address);
  }

  /** Binds {@code sql}, whose table "addresses" has the {@code address} of each row. */
  Relation queryAddresses(String sql, PlanNode plan, List<Column> address) {
    Relation addresses = Relation.of(context.getPlans().share(Plans.select(plan, address)));
    return new QueryBinder(context)
        .bindQuery(
            SqlParser.parseQuery(sql),
            Scope.EMPTY.withCommonTables(Map.of("addresses", addresses)));
  }

  static List<Column> getAddress(Relation rows) {
    return rows.columns()
        .subList(rows.columns().size() - ADDRESS_COLUMN_COUNT, rows.columns().size());
  }
}
