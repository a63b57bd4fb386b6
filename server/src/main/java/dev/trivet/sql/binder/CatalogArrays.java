package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.Plans;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What clients need of the arrays in {@code pg_catalog} beyond the array type. A vector is a TEXT
 * column such as {@code 2 1} in {@code pg_index}, whose subscripts start at zero. Set-returning
 * functions run over a fixed list of positions, so they take only columns with few elements.
 */
record CatalogArrays(BindContext context) {
  /** The number of positions over which a set-returning function runs. */
  static final int MAX_ELEMENT_COUNT = 32;

  private static final Set<String> VECTOR_COLUMNS =
      Set.of("indkey", "indclass", "indcollation", "indoption");
  private static final Set<String> INT2VECTOR_COLUMNS = Set.of("indkey", "indoption");
  private static final Pattern SHORT_ARRAY_COLUMN =
      Pattern.compile("conf?key|\\w+options|rolconfig|useconfig");

  /** These return a subscript. */
  private static final Set<String> SUBSCRIPT_FUNCTIONS =
      Set.of("array_lower", "array_upper", "array_position");

  boolean isVector(Expression value) {
    return context.isCatalogRead()
        && value instanceof Column column
        && column.type().isString()
        && VECTOR_COLUMNS.contains(column.name());
  }

  /** Returns whether a set-returning function can take {@code value}. */
  boolean isExpandable(Expression value) {
    return isVector(value)
        || (context.isCatalogRead()
            && value instanceof Column column
            && column.type().isArray()
            && SHORT_ARRAY_COLUMN.matcher(column.name()).matches());
  }

  /** Returns a vector as an array whose subscripts start at one, and any other value unchanged. */
  Expression convertVector(Expression value) {
    return isVector(value) ? expandBody("string_to_array($1, ' ')::int[]", value) : value;
  }

  /** Binds a function of arrays whose first argument is a vector. */
  Expression bindVectorCall(String name, List<Expression> arguments) {
    List<Expression> converted = new ArrayList<>(arguments);
    converted.set(0, convertVector(arguments.getFirst()));
    if (name.equals("array_subscript")) {
      converted.set(1, expandBody("$1 + 1", arguments.getLast()));
    }
    Expression result = context.getTyping().resolveCall(name, converted);
    if (result.type().isArray()) {
      throw SqlException.unsupported(name + " of an int2vector", 0);
    }
    return SUBSCRIPT_FUNCTIONS.contains(name) ? expandBody("$1 - 1", result) : result;
  }

  Expression bindLength(Expression array) {
    return context.getTyping().resolveCall("cardinality", convertVector(array));
  }

  /**
   * Returns whether {@code position} is at most {@code length}. The predicate raises an error if
   * {@code length} exceeds {@link #MAX_ELEMENT_COUNT}, because elements would be missing.
   */
  Expression bindPositionFilter(Expression position, Expression length) {
    Typing typing = context.getTyping();
    TrivetException error =
        new TrivetException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a set-returning function cannot expand an array column of more than %d elements"
                .formatted(MAX_ELEMENT_COUNT));
    return new Expression.Case(
        List.of(
            typing.resolveCall(">", length, Constant.ofLong(DataType.INTEGER, MAX_ELEMENT_COUNT))),
        List.of(ErrorCalls.createFailingPredicate(error)),
        typing.resolveCall("<=", position, length));
  }

  /** Returns the element at {@code position}, which starts at one for a vector too. */
  Expression bindElement(Expression array, Expression position) {
    return context.getTyping().resolveCall("array_subscript", convertVector(array), position);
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

  /** Returns the constants from 1 to {@link #MAX_ELEMENT_COUNT}. */
  static List<Expression> listPositions() {
    List<Expression> positions = new ArrayList<>();
    for (int position = 1; position <= MAX_ELEMENT_COUNT; position++) {
      positions.add(Constant.ofLong(DataType.INTEGER, position));
    }
    return positions;
  }

  /** Returns those of {@code columns} whose type for a client is {@code int2vector}. */
  Set<Column> findVectorColumns(PlanNode root, List<Column> columns) {
    if (!context.isCatalogRead()) {
      return Set.of();
    }
    Map<Expression, Expression> definitions = new HashMap<>();
    for (PlanNode.Project project : Plans.findNodes(root, PlanNode.Project.class)) {
      for (int index = 0; index < project.outputs().size(); index++) {
        if (!project.outputs().get(index).equals(project.expressions().get(index))) {
          definitions.put(project.outputs().get(index), project.expressions().get(index));
        }
      }
    }
    Set<Expression> sources =
        Plans.findNodes(root, PlanNode.Values.class).stream()
            .flatMap(rows -> rows.outputs().stream())
            .filter(column -> isVector(column) && INT2VECTOR_COLUMNS.contains(column.name()))
            .collect(Collectors.toSet());
    Set<Column> vectors = new HashSet<>();
    for (Column column : columns) {
      Expression value = column;
      while (definitions.containsKey(value)) {
        value = definitions.get(value);
      }
      if (sources.contains(value)) {
        vectors.add(column);
      }
    }
    return vectors;
  }

  private Expression expandBody(String body, Expression... arguments) {
    return new CatalogFunctions(context).expandBody(body, List.of(arguments));
  }
}
