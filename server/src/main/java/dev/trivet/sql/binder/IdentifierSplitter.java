package dev.trivet.sql.binder;

import dev.trivet.columnar.ArrayWriter;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.execution.aggregation.Signature;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.Errors;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Binds {@code parse_ident}. Workers have no rules for names, so it takes only constants. */
final class IdentifierSplitter {
  private static final String WHITESPACE = "[ \\t\\n\\r\\f]*+";
  private static final Pattern IDENTIFIER =
      Pattern.compile(
          WHITESPACE
              + "((?!\"\"(?!\"))(?:\"[^\"]*+\")++(?!\")|[A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+)"
              + WHITESPACE
              + "(\\.)?");

  private IdentifierSplitter() {}

  static Expression bindCall(Typing typing, List<Expression> arguments, int position) {
    List<DataType> parameters = List.of(DataType.TEXT, DataType.BOOLEAN);
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    if (types.isEmpty()
        || types.size() > parameters.size()
        || !IntStream.range(0, types.size())
            .allMatch(index -> Casts.isImplicit(types.get(index), parameters.get(index)))) {
      throw Signature.createUndefinedError("parse_ident", types);
    }
    List<Constant> values = new ArrayList<>();
    for (Expression argument : arguments) {
      Expression value =
          Parameters.replaceWithNulls(
              typing.castImplicitly(argument, parameters.get(values.size())));
      if (!Expressions.findColumns(value).isEmpty() || ExpressionProperties.isVolatile(value)) {
        throw SqlException.unsupported("parse_ident of a value that is not constant", position);
      }
      values.add(ConstantFolder.evaluate(value));
    }
    DataType type = DataType.arrayOf(DataType.TEXT);
    if (values.stream().anyMatch(Constant::isNull)) {
      return Constant.ofNull(type);
    }
    VectorBuilder output = VectorBuilder.create(type);
    ArrayWriter writer = ArrayWriter.startRow(output);
    splitIdentifiers(
        String.valueOf(values.getFirst().bytesValue()),
        !values.getLast().equals(Constant.FALSE),
        name -> writer.writeElement(Constants.toVector(Constant.ofString(DataType.TEXT, name)), 0));
    return Constants.fromVector(type, output.build(), 0);
  }

  /** Unless {@code strict}, any text may follow the last identifier. No name is truncated. */
  private static void splitIdentifiers(String text, boolean strict, Consumer<String> consumer) {
    Matcher identifier = IDENTIFIER.matcher(text);
    while (identifier.lookingAt()) {
      TimeSlice.checkpoint();
      consumer.accept(Identifiers.parseName(identifier.group(1)));
      if (identifier.group(2) == null) {
        if (strict && identifier.end() < text.length()) {
          break;
        }
        return;
      }
      identifier.region(identifier.end(), text.length());
    }
    throw Errors.createInvalidParameter("string is not a valid identifier: \"" + text + "\"");
  }
}
