package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Nodes from which {@link DeclaredTypes} derives the result of PostgreSQL's constant folding. They
 * change no value, survive the rebuilding of an expression, and have forms that no text is bound
 * to. Only the bindings that decide the types of CREATE TABLE AS and that check a default have
 * them, and their plans never run.
 */
final class FoldingMarkers {
  /** The text of these types depends on settings. */
  private static final Set<DataType> TEMPORAL_TYPES =
      Set.of(
          DataType.DATE,
          DataType.TIME,
          DataType.TIMESTAMP,
          DataType.TIMESTAMPTZ,
          DataType.INTERVAL);

  private FoldingMarkers() {}

  /** Marks a branch whose conversion only drops modifiers, for which PostgreSQL has no node. */
  static Expression markBranch(Expression written, Expression converted) {
    DataType type = converted.type();
    return !written.type().equals(type) && written.type().withoutModifiers().equals(type)
        ? new Cast(new Cast(written, type), type)
        : converted;
  }

  /** Marks a value that PostgreSQL computes only at run time. */
  static Expression markUnfolded(Expression value) {
    return new Coalesce(List.of(value));
  }

  /** Returns {@code expression} without the markers at its root. */
  static Expression removeMarkers(Expression expression) {
    if (expression instanceof Cast(Cast inner, DataType type)
        && inner.type().equals(type)
        && type.equals(type.withoutModifiers())) {
      return removeMarkers(inner.argument());
    }
    return isUnfolded(expression)
        ? removeMarkers(Expressions.getChildren(expression).getFirst())
        : expression;
  }

  /** Returns the constant to which PostgreSQL folds {@code expression}, if any. */
  static @Nullable Constant findFoldedValue(Expression expression) {
    return ConstantFolder.fold(replaceUnfolded(expression)) instanceof Constant value
        ? value
        : null;
  }

  /** Returns whether {@code expression} reads no column, and no value of run time. */
  static boolean isImmutable(Expression expression) {
    return Expressions.findColumns(replaceUnfolded(expression)).isEmpty();
  }

  /** Returns whether PostgreSQL declares this call, or an implicit cast of an argument, STABLE. */
  static boolean isStableCall(String name, List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    boolean hasZone = types.contains(DataType.TIMESTAMPTZ);
    boolean hasDate = types.contains(DataType.DATE);
    boolean hasTimestamp = types.contains(DataType.TIMESTAMP);
    boolean convertsZone = hasZone && (hasDate || hasTimestamp);
    return switch (name) {
      case "concat", "concat_ws", "format", "make_timestamptz", "to_char", "to_date", "to_number" ->
          true;
      case "to_timestamp" -> arguments.size() > 1;
      case "||", "quote_literal" -> types.stream().anyMatch(TEMPORAL_TYPES::contains);
      case "date_part", "extract", "+" -> hasZone;
      case "-" -> convertsZone || (hasZone && types.contains(DataType.INTERVAL));
      case "date_trunc" -> hasZone || hasDate;
      case "timezone" -> hasDate;
      case "age", "date_bin" -> convertsZone || (hasDate && !hasTimestamp);
      default -> convertsZone;
    };
  }

  static boolean isStableCast(DataType source, DataType target) {
    List<DataType> types = List.of(source, target);
    return types.stream().anyMatch(DataType::isString)
        ? types.stream().anyMatch(TEMPORAL_TYPES::contains)
        : !source.equals(target) && types.contains(DataType.TIMESTAMPTZ);
  }

  private static Expression replaceUnfolded(Expression expression) {
    return isUnfolded(expression)
        ? new Column(0, "unfolded", expression.type())
        : Expressions.mapChildren(expression, FoldingMarkers::replaceUnfolded);
  }

  private static boolean isUnfolded(Expression expression) {
    return expression instanceof Coalesce coalesce && coalesce.arguments().size() == 1;
  }
}
