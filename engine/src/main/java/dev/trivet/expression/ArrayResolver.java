package dev.trivet.expression;

import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.function.ArrayFunctions;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.expression.value.Errors;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves array constructors, and the calls whose arguments must have one element type. */
public final class ArrayResolver {
  private static final Set<String> UNSUPPORTED_OPERATORS = Set.of("@>", "<@", "&&");

  private ArrayResolver() {}

  /** Returns false for PostgreSQL's functions named {@code array_...} that do not exist here. */
  public static boolean isSupported(String name, int argumentCount) {
    return (name.equals("array_append") || name.equals("array_prepend"))
        ? argumentCount == 2
        : FunctionRegistry.getOverloads(name).stream()
            .anyMatch(overload -> overload.acceptsCount(argumentCount));
  }

  /** Returns the array of {@code elements}, which all have {@code elementType}. */
  public static Expression createArray(DataType elementType, List<Expression> elements) {
    DataType type = DataType.arrayOf(elementType);
    return elements.isEmpty()
        ? new Constant(type, null, new Bytes(new byte[0]))
        : ConstantFolder.foldNode(new Call(ArrayFunctions.CONSTRUCTOR, elements, type));
  }

  /** Returns the elements of a result of {@link #createArray} that is no constant, or else null. */
  public static @Nullable List<Expression> findElements(Expression array) {
    return array instanceof Call call && call.function().equals(ArrayFunctions.CONSTRUCTOR)
        ? call.arguments()
        : null;
  }

  /** Resolves {@code operand operator ANY (array)}, or ALL if {@code isAll}. */
  public static Expression resolveQuantified(
      String operator, boolean isAll, Expression operand, Expression array, ZoneId zone) {
    return ConstantFolder.foldNode(
        ElementCalls.createQuantified(operator, isAll, operand, array, zone));
  }

  /** Returns null unless {@code name} is a function or an operator that this class resolves. */
  static @Nullable Expression resolveBinary(
      String name, Expression left, Expression right, ZoneId zone) {
    boolean hasArray = left.type().isArray() || right.type().isArray();
    if (hasArray && UNSUPPORTED_OPERATORS.contains(name)) {
      throw Errors.createUnsupported("the array operator " + name);
    }
    return switch (name) {
      case "||" ->
          hasArray
              ? resolveMatched(name, left, canBeArray(left), right, canBeArray(right), zone)
              : null;
      case "array_cat" -> resolveMatched(name, left, true, right, true, zone);
      case "array_prepend" -> resolveMatched(name, left, false, right, true, zone);
      case "array_append", "array_remove", "array_position" ->
          resolveMatched(name, left, true, right, false, zone);
      case "array_subscript" -> resolveSubscript(left, right, zone);
      default -> null;
    };
  }

  private static Expression resolveSubscript(Expression array, Expression index, ZoneId zone) {
    if (!array.type().isArray()) {
      throw new TrivetException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type %s because it does not support subscripting"
              .formatted(Errors.getTypeName(array.type())));
    }
    if (!CommonTypes.isNumber(index.type()) && index.type().kind() != Kind.UNKNOWN) {
      throw new TrivetException(
          SqlState.DATATYPE_MISMATCH, "array subscript must have type integer");
    }
    return OverloadResolver.resolve(
        "array_subscript", List.of(array, Casts.convert(index, DataType.INTEGER, zone)), zone);
  }

  /** Converts each operand to the common element type, or to its array type if it is an array. */
  private static Expression resolveMatched(
      String name,
      Expression left,
      boolean isLeftArray,
      Expression right,
      boolean isRightArray,
      ZoneId zone) {
    Column leftElement = findElement(left, isLeftArray);
    Column rightElement = findElement(right, isRightArray);
    if (leftElement == null
        || rightElement == null
        || !Casts.haveCommonType(List.of(leftElement, rightElement))) {
      throw OverloadResolver.createUndefined(name, List.of(left, right));
    }
    DataType element =
        CommonTypes.find(name, List.of(leftElement, rightElement)).withoutModifiers();
    DataType type = DataType.arrayOf(element);
    Expression first = Casts.convert(left, isLeftArray ? type : element, zone);
    Expression second = Casts.convert(right, isRightArray ? type : element, zone);
    if (name.equals("array_remove") || name.equals("array_position")) {
      return OverloadResolver.resolve(name, List.of(first, second), zone);
    }
    return OverloadResolver.resolve(
        "array_cat",
        List.of(
            isLeftArray ? first : createArray(element, List.of(first)),
            isRightArray ? second : createArray(element, List.of(second))),
        zone);
  }

  /** Returns a placeholder of the operand's element type, or null if it has the wrong form. */
  private static @Nullable Column findElement(Expression operand, boolean isArray) {
    DataType type = operand.type();
    if (isArray ? !canBeArray(operand) : type.isArray()) {
      return null;
    }
    return new Column(0, "element", type.isArray() ? type.getElementType() : type);
  }

  private static boolean canBeArray(Expression operand) {
    return operand.type().isArray() || operand.type().kind() == Kind.UNKNOWN;
  }
}
