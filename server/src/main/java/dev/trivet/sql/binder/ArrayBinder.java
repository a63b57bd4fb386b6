package dev.trivet.sql.binder;

import dev.trivet.columnar.ArrayReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.ArrayResolver;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.ExpressionSize;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Binds array constructors, and the operands of ANY, ALL and {@code unnest}. Where the binder knows
 * an operand's elements it lists them, so that the plan has IN lists and rows in place of an array.
 */
final class ArrayBinder {
  /** An element's constant, its cast, its comparison or row, and their copies in the plan. */
  private static final long BYTES_PER_ELEMENT = 768;

  /** How many elements one reservation covers. */
  private static final int RESERVED_ELEMENT_COUNT = 8;

  private final BindContext context;
  private final Typing typing;
  private final ExpressionBinder expressions;

  sealed interface BoundArray {}

  /** A NULL array has no elements. */
  record ListedArray(DataType elementType, List<Expression> elements, boolean isNull)
      implements BoundArray {
    /** Under ANY and ALL, a NULL array acts as one NULL element. */
    List<Expression> getComparedValues() {
      return isNull ? List.of(Constant.ofNull(elementType)) : elements;
    }
  }

  /** An operand that is known only at run time. Its type has not been checked. */
  record ComputedArray(Expression value) implements BoundArray {}

  ArrayBinder(BindContext context, ExpressionBinder expressions) {
    this.context = context;
    this.typing = context.getTyping();
    this.expressions = expressions;
  }

  /** Binds {@code ARRAY[...]}. A cast of it passes the {@code elementType}. */
  Expression bindConstructor(SqlExpression.ArrayValue array, @Nullable DataType elementType) {
    List<Expression> elements = bindElements(array);
    if (elementType != null) {
      return ArrayResolver.createArray(
          elementType,
          elements.stream().map(element -> typing.castExplicitly(element, elementType)).toList());
    }
    if (elements.isEmpty()) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE,
          "cannot determine type of empty array",
          array.position());
    }
    ListedArray unified =
        unifyElements(
            context.getObjectIdentifiers().convertLiterals(elements).stream()
                .map(context.getObjectIdentifiers()::convertToName)
                .toList());
    return ArrayResolver.createArray(unified.elementType(), unified.elements());
  }

  /** Returns {@code ARRAY[value]}, which {@code array_agg} takes in place of {@code value}. */
  Expression wrapElement(Expression value) {
    Expression element = typing.resolveUntyped(context.getObjectIdentifiers().convertToName(value));
    return ArrayResolver.createArray(element.type(), List.of(element));
  }

  /** Binds {@code ARRAY(query)}. */
  Expression collectRows(Relation rows) {
    PlanBuilder builder = new PlanBuilder(context.getPlans(), rows.plan());
    Column element = builder.addColumn(wrapElement(rows.columns().getFirst()));
    Column elements = context.getPlans().allocate("array", element.type());
    AggregateCall call =
        new AggregateCall(elements, "array_agg", List.of(element), false, null, rows.order());
    PlanNode plan = new PlanNode.Aggregate(builder.getPlan(), List.of(), List.of(call), false);
    Expression empty = ArrayResolver.createArray(element.type().getElementType(), List.of());
    return context
        .getPlans()
        .addSubquery(
            new Subquery(
                Subquery.Kind.SCALAR, plan, new Expression.Coalesce(List.of(elements, empty))));
  }

  /**
   * Binds the operand of ANY, ALL or {@code unnest}.
   *
   * @param comparedType gives an untyped parameter its element type, unless it is UNKNOWN
   * @param constantFolder evaluates an expression of constants. It throws the error, or defers it.
   */
  BoundArray bindOperand(
      SqlExpression array, DataType comparedType, UnaryOperator<Expression> constantFolder) {
    if (array instanceof SqlExpression.ArrayValue value) {
      return unifyElements(context.getObjectIdentifiers().convertLiterals(bindElements(value)));
    }
    if (array instanceof SqlExpression.TypeCast cast
        && cast.type().array()
        && cast.operand() instanceof SqlExpression.ArrayValue value) {
      DataType type = TypeNames.resolve(cast.type()).getElementType();
      return castElements(bindElements(value), type, constantFolder);
    }
    Expression value = expressions.bind(array);
    if (Typing.isUntyped(value)
        && !(value instanceof Constant)
        && !comparedType.equals(DataType.UNKNOWN)) {
      value = typing.castImplicitly(value, DataType.arrayOf(comparedType.withoutModifiers()));
    }
    List<Expression> elements = ArrayResolver.findElements(value);
    if (elements != null) {
      return new ListedArray(value.type().getElementType(), elements, false);
    }
    Expression known = typing.foldMarkers(Parameters.replaceWithNulls(value));
    if (Expressions.findColumns(known).isEmpty()
        && !ExpressionProperties.isVolatile(known)
        && constantFolder.apply(typing.resolveUntyped(known)) instanceof Constant constant
        && (constant.type().isArray() || constant.type().isString())) {
      return listElements(constant);
    }
    return new ComputedArray(value);
  }

  private List<Expression> bindElements(SqlExpression.ArrayValue array) {
    List<Expression> elements = expressions.bindAll(array.elements());
    if (elements.stream().anyMatch(element -> element.type().isArray())) {
      throw SqlException.unsupported("a multidimensional array", array.position());
    }
    return elements;
  }

  private ListedArray unifyElements(List<Expression> elements) {
    DataType type = Casts.findCommonType("ARRAY", elements);
    return new ListedArray(
        type,
        elements.stream().map(element -> typing.castImplicitly(element, type)).toList(),
        false);
  }

  /** A cast of ARRAY[...] applies to each element, which need not have a common type. */
  private ListedArray castElements(
      List<Expression> operands, DataType type, UnaryOperator<Expression> constantFolder) {
    List<Expression> elements = new ArrayList<>(operands);
    elements.replaceAll(operand -> typing.castExplicitly(operand, type));
    for (int index = 0; index < elements.size(); index++) {
      TimeSlice.checkpoint();
      if (operands.get(index) instanceof Constant) {
        Expression folded = constantFolder.apply(elements.get(index));
        if (!(folded instanceof Constant)) {
          // The cast fails whenever the array is evaluated, so no other element may decide first.
          return new ListedArray(type, List.of(folded), false);
        }
        elements.set(index, folded);
      }
    }
    return new ListedArray(type, elements, false);
  }

  /** The elements of a string are untyped literals. They are charged to the statement. */
  private ListedArray listElements(Constant constant) {
    SessionContext session = context.getSession();
    // Each use of a parameter makes its own copies of the elements.
    session.reserveWorkingBytes(2 * ExpressionSize.of(List.of(constant)).getConstantBytes());
    DataType type =
        constant.type().isArray() ? constant.type() : DataType.arrayOf(DataType.UNKNOWN);
    if (constant.isNull()) {
      return new ListedArray(type.getElementType(), List.of(), true);
    }
    Constant array =
        constant.type().isArray()
            ? constant
            : new TextFormat(type, session.getTimeZone())
                .parse(String.valueOf(constant.bytesValue()));
    List<Expression> elements = new ArrayList<>();
    for (ArrayReader reader = new ArrayReader(type, Constants.toVector(array), 0);
        reader.hasNext(); ) {
      TimeSlice.checkpoint();
      elements.add(Constants.fromVector(type.getElementType(), reader.readElement(), 0));
      if (elements.size() % RESERVED_ELEMENT_COUNT == 0) {
        session.reserveWorkingBytes(RESERVED_ELEMENT_COUNT * BYTES_PER_ELEMENT);
      }
    }
    return new ListedArray(type.getElementType(), elements, false);
  }
}
