package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Subquery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The array operations that clients use on {@code pg_catalog}, whose array columns are TEXT of the
 * form <code>{a,b}</code> without quoted elements, or {@code a b} in {@code pg_index}, where
 * subscripts start at zero. Any other statement is refused them.
 */
final class CatalogArrays {
  /** No array in the catalog has more elements, except an ACL. */
  static final int MAX_ELEMENT_COUNT = 32;

  private static final Set<String> VECTOR_COLUMNS =
      Set.of("indkey", "indclass", "indcollation", "indoption");
  private static final Set<String> SMALLINT_COLUMNS =
      Set.of("conkey", "confkey", "indkey", "indoption");

  private static final String LENGTH =
      "CASE WHEN $1 <> '{}' THEN length($1) - length(replace($1, ',', '')) + 1 END";
  private static final String DELIMITED = "(',' || btrim($1, '{}') || ',')";
  private static final String QUOTED_ELEMENT =
      """
      CASE WHEN $1 IS NULL THEN 'NULL' WHEN $1 COLLATE "C" ~ '^[^\\s"{},\\\\]+$' AND lower($1) <> 'null' THEN $1
      ELSE '"' || replace(replace($1, '\\', '\\\\'), '"', '\\"') || '"' END""";
  private static final Map<String, String> FUNCTION_BODIES =
      Map.of(
          "array_subscript",
          "CASE WHEN $2 > 0 THEN nullif(split_part(btrim($1, '{}'), ',', $2::int), '') END",
          "array_length",
          LENGTH,
          "array_upper",
          LENGTH,
          "array_lower",
          "CASE WHEN $1 <> '{}' THEN 1 END",
          "array_position",
          "nullif(length(regexp_replace(left("
              + DELIMITED
              + ", position(',' || $2 || ',' IN "
              + DELIMITED
              + ")), '[^,]', '', 'g')), 0)",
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
    Expression array = arguments.getFirst();
    if (name.equals("array_subscript")) {
      return bindElement(
          array, isVector(array) ? expandBody("$1 + 1", arguments.getLast()) : arguments.getLast());
    }
    boolean returnsSubscript =
        List.of("array_lower", "array_upper", "array_position").contains(name);
    String offset = returnsSubscript && isVector(array) ? " - 1" : "";
    return expandBody(body + offset, normalizeArray(array), arguments.getLast());
  }

  /** Returns the element at {@code position}, which starts at one for each kind of array. */
  Expression bindElement(Expression array, Expression position) {
    Expression text =
        expandBody(
            Objects.requireNonNull(FUNCTION_BODIES.get("array_subscript")),
            normalizeArray(array),
            position);
    return hasIntegerElements(array)
        ? context.getTyping().castExplicitly(text, DataType.INTEGER)
        : text;
  }

  /** Returns the result of the set-returning function {@code name} at {@code position}. */
  Expression bindSetElement(String name, Expression array, Column position) {
    return switch (name) {
      case "unnest" -> bindElement(array, position);
      case "generate_subscripts", "generate_series" ->
          isVector(array) ? expandBody("$1 - 1", position) : position;
      default ->
          expandBody("'(' || $1 || ',' || $2 || ')'", bindElement(array, position), position);
    };
  }

  /** Binds field {@code x} or {@code n} of a result of {@code _pg_expandarray}, which is text. */
  Expression bindField(Expression row, String fieldName) {
    int index = List.of("x", "n").indexOf(fieldName);
    if (index < 0 || !row.type().isString()) {
      throw SqlException.unsupported(SqlExpression.FIELD_SELECTION, 0);
    }
    return expandBody("split_part(btrim($1, '()'), ',', %d)::int".formatted(index + 1), row);
  }

  /**
   * Binds {@code array_agg} as text, with {@code bindJoin} for the {@code string_agg} of that text.
   */
  Expression aggregateElements(Expression element, UnaryOperator<Expression> bindJoin) {
    String text = element.type().equals(DataType.BOOLEAN) ? "left($1::text, 1)" : "$1::text";
    Expression quoted = expandBody(QUOTED_ELEMENT, expandBody(text, element));
    Expression array = expandBody("'{' || $1 || '}'", bindJoin.apply(quoted));
    context.getArrayElementTypes().put(array, element.type());
    return array;
  }

  /**
   * Returns the type of each of {@code columns} that lists the columns of a constraint, or is a
   * result of {@code array_agg}.
   */
  static Map<Column, ArrayType> findArrayTypes(
      BindContext context, PlanNode root, List<Column> columns) {
    if (!context.isCatalogRead()) {
      return Map.of();
    }
    Map<Expression, Expression> definitions = new HashMap<>();
    for (PlanNode.Project project : dev.trivet.plan.Plans.findNodes(root, PlanNode.Project.class)) {
      for (int index = 0; index < project.outputs().size(); index++) {
        if (!project.outputs().get(index).equals(project.expressions().get(index))) {
          definitions.put(project.outputs().get(index), project.expressions().get(index));
        }
      }
    }
    Set<Column> sourceColumns =
        dev.trivet.plan.Plans.findNodes(root, PlanNode.Values.class).stream()
            .flatMap(rows -> rows.outputs().stream())
            .filter(column -> column.type().isString())
            .collect(Collectors.toSet());
    Map<Column, ArrayType> types = new HashMap<>();
    for (Column column : columns) {
      Expression value = column;
      while (definitions.containsKey(value)) {
        value = definitions.get(value);
      }
      DataType elementType = context.getArrayElementTypes().get(value);
      if (elementType != null) {
        types.put(column, new ArrayType(elementType, false));
      } else if (value instanceof Column source
          && sourceColumns.contains(source)
          && SMALLINT_COLUMNS.contains(source.name())) {
        types.put(column, new ArrayType(DataType.SMALLINT, isVector(source)));
      }
    }
    return types;
  }

  static boolean hasIntegerElements(Expression array) {
    return isVector(array)
        || (array instanceof Column column && SMALLINT_COLUMNS.contains(column.name()));
  }

  private static boolean isVector(Expression array) {
    return array instanceof Column column && VECTOR_COLUMNS.contains(column.name());
  }

  private Expression normalizeArray(Expression array) {
    return isVector(array) ? expandBody("'{' || replace($1, ' ', ',') || '}'", array) : array;
  }

  private Expression expandBody(String body, Expression... arguments) {
    return new CatalogFunctions(context).expandBody(body, List.of(arguments));
  }

  /** Returns an array of text constants in the catalog's form, or refuses one that has none. */
  Constant formatArray(ArrayBinder.BoundArray array) {
    List<String> elements =
        array.elements().stream()
            .map(element -> Objects.toString(((Constant) element).bytesValue(), ""))
            .toList();
    if (elements.size() > MAX_ELEMENT_COUNT
        || !elements.stream().allMatch(element -> element.matches("[^,{}]+"))) {
      throw SqlException.unsupported(
          "an array column with more than %d elements, or one that is NULL, empty or has a comma or brace"
              .formatted(MAX_ELEMENT_COUNT),
          0);
    }
    return array.isNull()
        ? Constant.ofNull(DataType.TEXT)
        : Constant.ofString(DataType.TEXT, "{" + String.join(",", elements) + "}");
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
