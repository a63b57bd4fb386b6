package dev.trivet.expression.function;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.plan.Expression;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One signature of a function or operator.
 *
 * @param parameters NUMERIC accepts any decimal, TEXT any string, {@link #ANY_ARRAY} any array and
 *     UNKNOWN any type
 * @param resultType derives the result type from the coerced arguments
 */
public record Overload(
    List<DataType> parameters,
    Set<Trait> traits,
    Function<List<Expression>, DataType> resultType,
    Implementation implementation) {
  static final DataType ANY_ARRAY = DataType.arrayOf(DataType.UNKNOWN);

  /** The optional properties of an overload. */
  public enum Trait {
    /** The last parameter may repeat. */
    VARIADIC,
    /** A resolved call has the session's time zone as an extra, last argument. */
    ZONED,
    /** A resolved call has a {@link MathLibrary} fingerprint as an extra, last argument. */
    NATIVE,
    /** No arguments make it raise an error. */
    INFALLIBLE
  }

  public boolean acceptsCount(int argumentCount) {
    return traits.contains(Trait.VARIADIC)
        ? argumentCount >= parameters.size()
        : argumentCount == parameters.size();
  }

  public DataType getParameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  /** Returns whether the arguments of a resolved call have this overload's physical types. */
  boolean matchesResolved(List<Expression> arguments) {
    int count =
        arguments.size() - (traits.contains(Trait.ZONED) || traits.contains(Trait.NATIVE) ? 1 : 0);
    return acceptsCount(count)
        && IntStream.range(0, count)
            .allMatch(index -> isPassedAsIs(arguments.get(index).type(), getParameter(index)));
  }

  public static boolean isPassedAsIs(DataType argument, DataType parameter) {
    return switch (parameter.kind()) {
      case UNKNOWN -> argument.kind() != Kind.UNKNOWN;
      case NUMERIC -> argument.kind() == Kind.NUMERIC || argument.kind() == Kind.DECIMAL;
      case TEXT -> argument.isKeyCompatible(parameter);
      default -> argument.kind() == parameter.kind();
    };
  }
}
