package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.Signature;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.binder.ArrayBinder.BoundArray;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The functions that split a constant into an array, and those that inspect such an array. There is
 * no array type, so the split happens during binding.
 */
record ArrayFunctions(BindContext context, ExpressionBinder expressions) {
  static final Set<String> SPLIT_FUNCTIONS = Set.of("string_to_array", "parse_ident");

  private static final Set<String> INSPECTION_FUNCTIONS =
      Set.of("array_subscript", "array_length", "array_lower", "array_upper");

  static boolean isSplit(SqlExpression syntax) {
    return syntax instanceof FunctionCall call
        && SPLIT_FUNCTIONS.contains(call.name())
        && call.equals(FunctionCall.of(call.name(), call.arguments(), call.position()));
  }

  static boolean isInspection(FunctionCall call) {
    return INSPECTION_FUNCTIONS.contains(call.name())
        && call.arguments().size() == 2
        && isSplit(call.arguments().getFirst());
  }

  /** Binds a call for which {@link #isSplit} holds. */
  BoundArray bindSplit(FunctionCall call) {
    boolean splitsText = call.name().equals("string_to_array");
    List<Constant> arguments =
        splitsText
            ? evaluateArguments(call, List.of(DataType.TEXT, DataType.TEXT, DataType.TEXT))
            : evaluateArguments(call, List.of(DataType.TEXT, DataType.BOOLEAN));
    String text = getText(arguments, 0);
    if (text == null || (!splitsText && arguments.getLast().isNull())) {
      return new BoundArray(DataType.TEXT, List.of(), true);
    }
    String nullText = getText(arguments, 2);
    List<Expression> elements = new ArrayList<>();
    ArrayBinder arrays = new ArrayBinder(context, expressions);
    Consumer<String> consumer =
        element ->
            arrays.addElement(
                elements,
                element.equals(nullText)
                    ? Constant.ofNull(DataType.TEXT)
                    : Constant.ofString(DataType.TEXT, element));
    if (splitsText) {
      StringSplitter.splitText(text, getText(arguments, 1), consumer);
    } else {
      StringSplitter.splitIdentifiers(text, !arguments.getLast().equals(Constant.FALSE), consumer);
    }
    return new BoundArray(DataType.TEXT, elements, false);
  }

  /** Binds a call for which {@link #isInspection} holds. */
  Expression bindInspection(FunctionCall call) {
    Typing typing = context.getTyping();
    List<Expression> elements = bindSplit((FunctionCall) call.arguments().getFirst()).elements();
    Expression index =
        typing.castForAssignment(
            expressions.bindRepeated(call.arguments().getLast()), DataType.INTEGER, "subscript");
    boolean isSubscript = call.name().equals("array_subscript");
    Constant otherwise = Constant.ofNull(isSubscript ? DataType.TEXT : DataType.INTEGER);
    if (elements.isEmpty()) {
      return otherwise;
    }
    // The index of the other functions is a dimension, and there is only one.
    List<Expression> results =
        isSubscript
            ? elements
            : List.of(createInteger(call.name().equals("array_lower") ? 1 : elements.size()));
    List<Expression> conditions =
        IntStream.rangeClosed(1, results.size())
            .mapToObj(value -> typing.resolveCall("=", index, createInteger(value)))
            .toList();
    return typing.resolveCase(conditions, results, otherwise);
  }

  /** The last of {@code parameters} is optional. */
  private List<Constant> evaluateArguments(FunctionCall call, List<DataType> parameters) {
    List<Expression> arguments = expressions.bindAll(call.arguments());
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    if (types.size() < parameters.size() - 1
        || types.size() > parameters.size()
        || !IntStream.range(0, types.size())
            .allMatch(index -> Casts.isImplicit(types.get(index), parameters.get(index)))) {
      throw Signature.createUndefinedError(call.name(), types);
    }
    List<Constant> values = new ArrayList<>();
    for (Expression argument : arguments) {
      Expression value =
          Parameters.replaceWithNulls(
              context.getTyping().castImplicitly(argument, parameters.get(values.size())));
      if (!Expressions.findColumns(value).isEmpty() || ExpressionProperties.isVolatile(value)) {
        throw SqlException.unsupported(
            call.name() + " of a value that is not constant", call.position());
      }
      values.add(ConstantFolder.evaluate(value));
    }
    return values;
  }

  private static @Nullable String getText(List<Constant> arguments, int index) {
    return index < arguments.size()
        ? Objects.toString(arguments.get(index).bytesValue(), null)
        : null;
  }

  private static Constant createInteger(int value) {
    return Constant.ofLong(DataType.INTEGER, value);
  }
}
