package dev.trivet.sql.binder;

import dev.trivet.catalog.ColumnIds;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.function.SampleFunction;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.FromItem;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.Plans;
import dev.trivet.storage.table.HiddenColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Binds TABLESAMPLE as a filter on a hash of a seed and each row's identity. The seed is a constant
 * of the plan, so every plan and every attempt of one statement select the same rows.
 *
 * <p>Without REPEATABLE the identity is the row's address, which is the same on both replicas.
 * Compaction changes addresses, so with REPEATABLE it is the row's values and its rank among equal
 * rows.
 */
record SampleBinder(BindContext context, FromItem.SampledTable sample, Scope scope) {
  private static final List<HiddenColumn> BLOCK_ADDRESS =
      List.of(HiddenColumn.LOAD_ID, HiddenColumn.SECTION_KEY, HiddenColumn.WORD_INDEX);

  Source bindSample(Supplier<Source> bindTable) {
    int useIndex = context.getRelationUses().size();
    Source source = bindTable.get();
    if (!(source.plan() instanceof PlanNode.Scan scan)
        || !(context.getRelationUses().get(useIndex).relation() instanceof Table table)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "TABLESAMPLE clause can only be applied to tables and materialized views",
          sample.position());
    }
    context.getSession().markUnversionedRead();
    List<HiddenColumn> address = getAddress();
    Constant fraction = bindFraction();
    PlanNode rows =
        sample.seed() == null
            ? filterByAddress(scan, address, fraction)
            : filterByValues(scan, table, fraction);
    return new Source(Plans.select(rows, scan.outputs()), source.namespace(), List.of(), List.of());
  }

  /**
   * Columns that were added with a default only order the rows of one digest, so adding one keeps
   * the sample. Partitioning by the distribution key too keeps the rows on their workers.
   */
  private PlanNode filterByValues(PlanNode.Scan scan, Table table, Constant fraction) {
    ColumnIds columnIds = table.getConstraints().columnIds();
    List<Integer> ids = columnIds.listIds(scan.outputs().size());
    List<Expression> values = new ArrayList<>(List.of(bindSeed()));
    List<Expression> digestCalls = new ArrayList<>();
    for (int index = 0; index < ids.size(); index++) {
      Column column = scan.outputs().get(index);
      if (columnIds.fillHashes().containsKey(ids.get(index))) {
        digestCalls.add(context.getTyping().resolveCall("digest_row", column));
      } else {
        values.add(column);
      }
    }
    digestCalls.addFirst(context.getTyping().resolveCall("digest_row", values));
    List<Column> digests =
        digestCalls.stream()
            .map(_ -> context.getPlans().allocate("row_digest", DataType.TEXT))
            .toList();
    List<Column> keys =
        table.layout().keyIndexes().stream()
            .map(scan.outputs()::get)
            .filter(values::contains)
            .toList();
    PlanNode ranked =
        Plans.rank(
            context.getPlans(),
            Plans.extend(scan, digests, digestCalls),
            "row_number",
            Plans.concatenate(keys, List.of(digests.getFirst())),
            digests.stream().skip(1).map(digest -> new SortKey(digest, false, false)).toList());
    return filterRows(ranked, List.of(fraction, digests.getFirst(), ranked.outputs().getLast()));
  }

  private PlanNode filterByAddress(
      PlanNode.Scan scan, List<HiddenColumn> address, Constant fraction) {
    context.getSession().markHiddenColumnRead(scan.tableId());
    List<Expression> arguments = new ArrayList<>(List.of(fraction, bindSeed()));
    List<PlanNode.ScanColumn> columns = new ArrayList<>(scan.columns());
    for (HiddenColumn hidden : address) {
      Column column = context.getPlans().allocate(hidden.getLayout().name(), DataType.BIGINT);
      columns.add(
          new PlanNode.ScanColumn(column, scan.columns().size() + hidden.ordinal(), Domain.ANY));
      arguments.add(column);
    }
    PlanNode rows =
        new PlanNode.Scan(
            scan.tableId(),
            scan.tableName(),
            columns,
            Constant.TRUE,
            List.of(),
            columns.stream().map(PlanNode.ScanColumn::column).toList());
    return filterRows(rows, arguments);
  }

  private PlanNode filterRows(PlanNode rows, List<Expression> arguments) {
    Expression isSampled =
        context.getTyping().resolveCall(SampleFunction.NAME, arguments.toArray(Expression[]::new));
    return Plans.filter(rows, List.of(isSampled));
  }

  private List<HiddenColumn> getAddress() {
    return switch (sample.method()) {
      case "system" -> BLOCK_ADDRESS;
      case "bernoulli" -> Plans.concatenate(BLOCK_ADDRESS, List.of(HiddenColumn.ROW_BITS));
      default ->
          throw new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "tablesample method %s does not exist".formatted(sample.method()),
              sample.position());
    };
  }

  private Constant bindFraction() {
    if (sample.arguments().size() != 1) {
      throw new SqlException(
          SqlState.INVALID_TABLESAMPLE_ARGUMENT,
          "tablesample method %s requires 1 argument, not %d"
              .formatted(sample.method(), sample.arguments().size()),
          sample.position());
    }
    SqlExpression syntax = sample.arguments().getFirst();
    double percentage =
        evaluateArgument(
                syntax, DataType.REAL, "TABLESAMPLE", SqlState.INVALID_TABLESAMPLE_ARGUMENT)
            .orElse(100);
    if (!(percentage >= 0 && percentage <= 100)) {
      throw new SqlException(
          SqlState.INVALID_TABLESAMPLE_ARGUMENT,
          "sample percentage must be between 0 and 100",
          syntax.position());
    }
    return Constants.ofDouble(percentage / 100);
  }

  private Constant bindSeed() {
    double seed;
    if (sample.seed() != null) {
      seed =
          evaluateArgument(
                  sample.seed(),
                  DataType.DOUBLE,
                  "TABLESAMPLE REPEATABLE",
                  SqlState.INVALID_TABLESAMPLE_REPEAT)
              .orElse(0);
    } else {
      seed = context.needsVirtualRows() ? ThreadLocalRandom.current().nextDouble() : 0;
    }
    // The addition turns -0 into 0.
    return Constant.ofLong(DataType.BIGINT, Double.doubleToLongBits(seed + 0.0));
  }

  /** Returns nothing for a plan that never runs, of which two bindings must be equal. */
  private OptionalDouble evaluateArgument(
      SqlExpression syntax, DataType type, String clause, SqlState nullState) {
    ExpressionBinder binder = new ExpressionBinder(context, scope.nest(Namespace.EMPTY), clause);
    Typing typing = context.getTyping();
    Expression bound =
        typing.castImplicitly(
            typing.castForAssignment(binder.bind(syntax), type, clause), DataType.DOUBLE);
    Constant value = binder.evaluate(bound, syntax.position());
    if (!context.needsVirtualRows() || !Parameters.replaceWithNulls(bound).equals(bound)) {
      return OptionalDouble.empty();
    }
    if (value.longValue() == null) {
      throw new SqlException(nullState, clause + " parameter cannot be null", syntax.position());
    }
    return OptionalDouble.of(Double.longBitsToDouble(value.longValue()));
  }
}
