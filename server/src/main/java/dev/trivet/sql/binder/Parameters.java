package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@code $n} parameters of one binding: their values, or only their types. */
public final class Parameters {
  public static final Parameters NONE = ofValues(List.of());

  private final List<DataType> types;
  private final @Nullable List<Constant> values;

  private boolean hasUntypedUse;
  private int useCount;

  private Parameters(List<DataType> types, @Nullable List<Constant> values) {
    this.types = new ArrayList<>(types);
    this.values = values;
  }

  /** Returns parameters for execution. A value of type UNKNOWN acts as a quoted literal. */
  public static Parameters ofValues(List<Constant> values) {
    return new Parameters(values.stream().map(Constant::type).toList(), values);
  }

  /**
   * Returns parameters for describing a statement; its plan must not be run. The binder infers each
   * type that is UNKNOWN in {@code declaredTypes} or missing from it.
   */
  public static Parameters ofTypes(List<DataType> declaredTypes) {
    return new Parameters(declaredTypes, null);
  }

  /** Returns each parameter's type after binding. One that nothing determined is TEXT. */
  public List<DataType> getTypes() {
    return types.stream()
        .map(type -> type.equals(DataType.UNKNOWN) ? DataType.TEXT : type)
        .toList();
  }

  public List<Constant> getValues() {
    return Objects.requireNonNull(values);
  }

  boolean hasValues() {
    return values != null;
  }

  /**
   * Gives each parameter without a type the type to which {@code expression} casts it. A parameter
   * without a value is a column whose identifier is minus its number.
   */
  Expression inferTypes(Expression expression) {
    if (!hasUntypedUse
        || Expressions.findColumns(expression).stream().noneMatch(Parameters::isUntypedParameter)) {
      return expression;
    }
    return replaceCasts(expression);
  }

  /** Returns whether a later use can still decide the type of a parameter that has been seen. */
  boolean hasUnknownType() {
    return values == null && types.contains(DataType.UNKNOWN);
  }

  /**
   * Binds a clause earlier than PostgreSQL does, so discards the types that {@code binder} infers.
   */
  <T> T bindWithoutInference(Supplier<T> binder) {
    if (values != null) {
      return binder.get();
    }
    List<DataType> previousTypes = new ArrayList<>(types);
    T result = binder.get();
    previousTypes.addAll(
        Collections.nCopies(types.size() - previousTypes.size(), DataType.UNKNOWN));
    Collections.copy(types, previousTypes);
    return result;
  }

  private Expression replaceCasts(Expression expression) {
    if (expression instanceof Expression.Cast(Column column, DataType type)
        && isUntypedParameter(column)) {
      assignType(-column.id(), type.withoutModifiers());
      Expression typed = bindParameter(-column.id(), 0);
      return typed.type().equals(type) ? typed : new Expression.Cast(typed, type);
    }
    return Expressions.mapChildren(expression, this::replaceCasts);
  }

  /** Throws if two uses that were bound without a type would read the value differently. */
  private void assignType(int number, DataType type) {
    DataType previous = types.get(number - 1);
    if (previous.equals(DataType.UNKNOWN)) {
      types.set(number - 1, type);
    } else if (!previous.equals(type) && !(type.isCanonical() && previous.isKeyCompatible(type))) {
      throw new TrivetException(
          SqlState.AMBIGUOUS_PARAMETER,
          "inconsistent types deduced for parameter $%d: %s versus %s"
              .formatted(number, previous, type));
    }
  }

  /** Returns {@code operand} as a new binding would: a parameter may have got its type since. */
  Expression applyInferredType(Expression operand) {
    return operand instanceof Column column && isUntypedParameter(column)
        ? bindParameter(-column.id(), 0)
        : operand;
  }

  private static boolean isUntypedParameter(Column column) {
    return column.id() < 0 && Typing.isUntyped(column);
  }

  /** Replaces the parameters without a value, in an expression that must be a constant. */
  static Expression replaceWithNulls(Expression expression) {
    return expression instanceof Column column && column.id() < 0
        ? Constant.ofNull(column.type())
        : Expressions.mapChildren(expression, Parameters::replaceWithNulls);
  }

  /** Returns how often {@link #bindParameter} has been called. */
  int getUseCount() {
    return useCount;
  }

  Expression bindParameter(int number, int position) {
    useCount++;

    if (values == null) {
      while (types.size() < number) {
        types.add(DataType.UNKNOWN);
      }
      hasUntypedUse |= types.get(number - 1).equals(DataType.UNKNOWN);
      return new Column(-number, "$" + number, types.get(number - 1));
    }
    if (number > values.size()) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number, position);
    }
    return values.get(number - 1);
  }
}
