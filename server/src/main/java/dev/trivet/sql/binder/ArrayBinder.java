package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.ExpressionSize;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Lists the elements of a one-dimensional array. There is no array type, so they must be known. */
final class ArrayBinder {
  /** An element's constant, its cast, its comparison or row, and their copies in the plan. */
  private static final long BYTES_PER_ELEMENT = 768;

  /** How many elements one reservation covers. */
  private static final int RESERVED_ELEMENT_COUNT = 8;

  private static final Pattern QUOTED_CHARACTER = Pattern.compile("[\\s\"{},\\\\]");

  private final BindContext context;
  private final ExpressionBinder expressions;

  /** A NULL array has no elements. */
  record BoundArray(DataType elementType, List<Expression> elements, boolean isNull) {
    BoundArray castElements(DataType type, BiFunction<Expression, DataType, Expression> cast) {
      return new BoundArray(
          type, elements.stream().map(element -> cast.apply(element, type)).toList(), isNull);
    }

    /** Under ANY and ALL, a NULL array acts as one NULL element. */
    List<Expression> getComparedValues() {
      return isNull ? List.of(Constant.ofNull(elementType)) : elements;
    }
  }

  ArrayBinder(BindContext context, ExpressionBinder expressions) {
    this.context = context;
    this.expressions = expressions;
  }

  /**
   * Returns whether {@code array} is a column of the catalog, which {@link CatalogArrays} reads.
   */
  boolean isCatalogColumn(SqlExpression array) {
    return context.isCatalogRead() && array instanceof SqlExpression.ColumnName;
  }

  /** {@code constantFolder} evaluates a constant's cast. It throws the error, or defers it. */
  BoundArray bindArray(SqlExpression array, UnaryOperator<Expression> constantFolder) {
    Typing typing = context.getTyping();
    if (array instanceof SqlExpression.ArrayValue value) {
      List<Expression> elements =
          context.getObjectIdentifiers().convertLiterals(bindConstructor(value).elements());
      return new BoundArray(DataType.UNKNOWN, elements, false)
          .castElements(Casts.findCommonType("ARRAY", elements), typing::castImplicitly);
    }
    if (array instanceof SqlExpression.FunctionCall call && ArrayFunctions.isSplit(call)) {
      return new ArrayFunctions(context, expressions).bindSplit(call);
    }
    if (array instanceof SqlExpression.TypeCast cast && cast.type().array()) {
      TypeName name = cast.type();
      DataType type =
          TypeNames.resolve(new TypeName(name.name(), name.modifiers(), false, name.position()));
      // A cast of ARRAY[...] applies to each element, which need not have a common type.
      BoundArray operand =
          cast.operand() instanceof SqlExpression.ArrayValue value
              ? bindConstructor(value)
              : bindArray(cast.operand(), constantFolder);
      return parseElements(cast.operand(), () -> castArray(operand, type, constantFolder));
    }
    if (array instanceof SqlExpression.Parameter(int number, int position)) {
      Optional<DataType> elementType = context.getParameters().findElementType(number);
      if (elementType.isPresent()) {
        BoundArray untyped = bindLiteral(context.getParameters().getArrayLiteral(number), position);
        return parseElements(
            array, () -> castArray(untyped, elementType.get(), ConstantFolder::evaluate));
      }
    }
    Expression value = Parameters.replaceWithNulls(expressions.bind(array));
    if (!(expressions.resolveUntyped(typing.foldMarkers(value)) instanceof Constant text
        && text.type().isString())) {
      throw SqlException.unsupported(
          "an array that is not a constant or ARRAY[...]", array.position());
    }
    return bindLiteral(text, array.position());
  }

  /**
   * Binds an operand whose use depends only on its text. An array parameter becomes the text that
   * PostgreSQL prints for it.
   */
  Expression bindTextOperand(SqlExpression operand) {
    if (!isArrayParameter(operand)) {
      return expressions.bind(operand);
    }
    BoundArray array = bindArray(operand, ConstantFolder::evaluate);
    TextFormat format = new TextFormat(array.elementType(), context.getSession().getTimeZone());
    return array.isNull()
        ? Constant.ofNull(DataType.TEXT)
        : Constant.ofString(
            DataType.TEXT,
            array.elements().stream()
                .map(element -> formatElement((Constant) element, format))
                .collect(Collectors.joining(",", "{", "}")));
  }

  boolean isArrayParameter(SqlExpression operand) {
    return operand instanceof SqlExpression.Parameter parameter
        && expressions.getScope().functionArguments().isEmpty()
        && context.getParameters().findElementType(parameter.number()).isPresent();
  }

  private static String formatElement(Constant element, TextFormat format) {
    TimeSlice.checkpoint();
    if (element.isNull()) {
      return "NULL";
    }
    String text = format.format(Constants.toVector(element), 0);
    boolean needsQuotes =
        text.isEmpty() || text.equalsIgnoreCase("null") || QUOTED_CHARACTER.matcher(text).find();
    return needsQuotes ? ArrayLiteralParser.quoteElement(text) : text;
  }

  /** Runs {@code step}, which parses a parameter's elements in the time zone of the execution. */
  <T> T parseElements(SqlExpression array, Supplier<T> step) {
    return array instanceof SqlExpression.Parameter
        ? Casts.parseLiteralsIn(context.getSession().getTimeZone(), step::get)
        : step.get();
  }

  private BoundArray castArray(
      BoundArray operand, DataType type, UnaryOperator<Expression> constantFolder) {
    List<Expression> elements =
        new ArrayList<>(operand.castElements(type, context.getTyping()::castExplicitly).elements());
    for (int index = 0; index < elements.size(); index++) {
      TimeSlice.checkpoint();
      if (operand.elements().get(index) instanceof Constant) {
        Expression folded = constantFolder.apply(elements.get(index));
        if (!(folded instanceof Constant)) {
          // The cast fails whenever the array is evaluated, so no other element may decide first.
          return new BoundArray(type, List.of(folded), false);
        }
        elements.set(index, folded);
      }
    }
    return new BoundArray(type, elements, operand.isNull());
  }

  private BoundArray bindLiteral(Constant text, int position) {
    // Each use of a parameter makes its own copies of the text.
    context
        .getSession()
        .reserveWorkingBytes(2 * ExpressionSize.of(List.of(text)).getConstantBytes());
    return new BoundArray(
        DataType.UNKNOWN,
        text.bytesValue() == null
            ? List.of()
            : parseLiteral(text.bytesValue().toString(), position),
        text.isNull());
  }

  private BoundArray bindConstructor(SqlExpression.ArrayValue value) {
    return new BoundArray(DataType.UNKNOWN, expressions.bindAll(value.elements()), false);
  }

  private List<Expression> parseLiteral(String text, int position) {
    List<Expression> elements = new ArrayList<>();
    new ArrayLiteralParser(text, position).parseElements(element -> addElement(elements, element));
    return elements;
  }

  /** Appends {@code element}, and charges its memory to the statement. */
  void addElement(List<Expression> elements, Constant element) {
    elements.add(element);
    if (elements.size() % RESERVED_ELEMENT_COUNT == 0) {
      context.getSession().reserveWorkingBytes(RESERVED_ELEMENT_COUNT * BYTES_PER_ELEMENT);
    }
  }
}
