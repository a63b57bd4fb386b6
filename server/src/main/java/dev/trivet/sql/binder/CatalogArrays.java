package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Subquery;
import java.util.List;
import java.util.Map;

/**
 * The array operations that clients use on {@code pg_catalog}, whose array columns are TEXT of the
 * form <code>{a,b}</code> without quoted elements. Any other statement is refused them.
 */
final class CatalogArrays {
  /** No array in the catalog has more elements, except an ACL. */
  static final int MAX_ELEMENT_COUNT = 8;

  private static final String LENGTH =
      "CASE WHEN $1 <> '{}' THEN length($1) - length(replace($1, ',', '')) + 1 END";
  private static final String DELIMITED = "(',' || btrim($1, '{}') || ',')";
  private static final Map<String, String> FUNCTION_BODIES =
      Map.of(
          "array_subscript",
          "CASE WHEN $2 > 0 THEN nullif(split_part(btrim($1, '{}'), ',', $2::int), '') END",
          "array_length",
          LENGTH,
          "array_upper",
          LENGTH,
          "array_to_string",
          "replace(btrim($1, '{}'), ',', $2)",
          "array_contains",
          "position(',' || $2 || ',' IN " + DELIMITED + ") > 0",
          "array_remove",
          "'{' || btrim(replace(" + DELIMITED + ", ',' || $2 || ',', ','), ',') || '}'");

  private final BindContext context;

  /** {@code feature} names what is refused if the statement does not read the catalog. */
  CatalogArrays(BindContext context, String feature, int position) {
    if (!context.isCatalogRead()) {
      throw SqlException.unsupported(feature, position);
    }
    this.context = context;
  }

  Expression bindCall(String name, List<Expression> arguments) {
    String body = FUNCTION_BODIES.get(name);
    if (body == null || arguments.size() != 2) {
      throw SqlException.unsupported("function " + name, 0);
    }
    return new CatalogFunctions(context).expandBody(body, arguments);
  }

  /** Binds {@code ARRAY(query)}. */
  Expression collectRows(Relation rows) {
    PlanBuilder builder = new PlanBuilder(context.getPlans(), rows.plan());
    List<Column> arguments =
        List.of(
            builder.addColumn(
                context.getTyping().castExplicitly(rows.columns().getFirst(), DataType.TEXT)),
            builder.addColumn(Constant.ofString(DataType.TEXT, ",")));
    Column elements = context.getPlans().allocate("elements", DataType.TEXT);
    AggregateCall call =
        new AggregateCall(elements, "string_agg", arguments, false, null, rows.order());
    PlanNode plan = new PlanNode.Aggregate(builder.getPlan(), List.of(), List.of(call), false);
    Expression array =
        new CatalogFunctions(context).expandBody("concat('{', $1, '}')", List.of(elements));
    return context.getPlans().addSubquery(new Subquery(Subquery.Kind.SCALAR, plan, array));
  }
}
