package dev.trivet.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar expression as written. Special syntax such as EXTRACT or LIKE is a call. */
public sealed interface SqlExpression {
  /** The name of the call that stands for {@code (row).field}, with the field as a string. */
  String FIELD_SELECTION = "field selection";

  int position();

  /** A constant. {@code text} has no quotes or escapes. */
  record Literal(LiteralKind kind, String text, int position) implements SqlExpression {}

  /** The kinds of constant. */
  enum LiteralKind {
    NUMBER,
    STRING,
    BOOLEAN,
    NULL
  }

  /** {@code $number}. */
  record Parameter(int number, int position) implements SqlExpression {}

  /** A column name, after the names of its schema and table if they were written. */
  record ColumnName(List<String> qualifiers, String name, int position) implements SqlExpression {}

  /** {@code *} or {@code table.*}. */
  record Star(List<String> qualifiers, int position) implements SqlExpression {}

  /** DEFAULT in the VALUES list of an INSERT. */
  record DefaultValue(int position) implements SqlExpression {}

  /**
   * A prefix or binary operator, by its symbol, or {@code not}, or {@code is_not_distinct_from}.
   */
  record Operation(String operator, List<SqlExpression> operands, int position)
      implements SqlExpression {
    /** The negation in NOT IN, NOT LIKE, NOT BETWEEN and IS DISTINCT FROM. */
    public static final String INFIX_NOT = "infix_not";
  }

  /** AND if {@code conjunction}, and otherwise OR. */
  record Connective(boolean conjunction, List<SqlExpression> operands, int position)
      implements SqlExpression {}

  /** IS NULL, IS TRUE, IS FALSE or IS UNKNOWN, which {@code value} names in upper case. */
  record IsTest(SqlExpression operand, String value, boolean negated, int position)
      implements SqlExpression {}

  /** BETWEEN. */
  record Between(
      SqlExpression operand, SqlExpression low, SqlExpression high, boolean symmetric, int position)
      implements SqlExpression {}

  /** IN with a list of expressions. */
  record InValues(SqlExpression operand, List<SqlExpression> values, int position)
      implements SqlExpression {}

  /** {@code operand operator ANY|ALL (source)}, where source is a subquery or an array. */
  record Quantified(
      SqlExpression operand, String operator, boolean all, SqlExpression source, int position)
      implements SqlExpression {}

  /** A parenthesized query. */
  record Subquery(Query query, int position) implements SqlExpression {}

  /** EXISTS. */
  record Exists(Query query, int position) implements SqlExpression {}

  /** CASE. If {@code operand} is present, each condition is a value to compare it with. */
  record CaseWhen(
      @Nullable SqlExpression operand,
      List<SqlExpression> conditions,
      List<SqlExpression> results,
      @Nullable SqlExpression otherwise,
      int position)
      implements SqlExpression {}

  /** CAST, {@code ::} or a typed literal. */
  record TypeCast(SqlExpression operand, TypeName type, int position) implements SqlExpression {}

  /** {@code (a, b)} or {@code ROW(a, b)}. */
  record Row(List<SqlExpression> fields, int position) implements SqlExpression {}

  /** Syntax that the binder refuses, unless the expression can never be evaluated. */
  record Unsupported(String feature, int position) implements SqlExpression {}

  /** {@code ARRAY(query)}. */
  record ArraySubquery(Query query, int position) implements SqlExpression {}

  /** {@code ARRAY[a, b]}. */
  record ArrayValue(List<SqlExpression> elements, int position) implements SqlExpression {}

  /**
   * A call of a scalar, aggregate or window function.
   *
   * @param star whether the argument list is {@code *}
   * @param order the ORDER BY inside the argument list, or of WITHIN GROUP if {@code withinGroup}
   */
  record FunctionCall(
      String name,
      List<SqlExpression> arguments,
      boolean star,
      boolean distinct,
      List<Query.OrderItem> order,
      boolean withinGroup,
      @Nullable SqlExpression filter,
      @Nullable WindowDefinition window,
      int position)
      implements SqlExpression {

    public FunctionCall withName(String newName) {
      return new FunctionCall(
          newName, arguments, star, distinct, order, withinGroup, filter, window, position);
    }

    public static FunctionCall of(String name, List<SqlExpression> arguments, int position) {
      return new FunctionCall(
          name, arguments, false, false, List.of(), false, null, null, position);
    }
  }
}
