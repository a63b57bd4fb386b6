package dev.trivet.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression with every cast explicit. Equality is structural. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Expression
    permits Column,
        Expression.Constant,
        Expression.Call,
        Expression.Cast,
        Expression.And,
        Expression.Or,
        Expression.Case,
        Expression.Coalesce,
        Expression.InList {
  DataType type();

  /** A value in its physical form. It is NULL if both values are null. */
  record Constant(DataType type, @Nullable Long longValue, @Nullable Bytes bytesValue)
      implements Expression {
    public static final Constant TRUE = ofLong(DataType.BOOLEAN, 1);
    public static final Constant FALSE = ofLong(DataType.BOOLEAN, 0);

    public static Constant ofLong(DataType type, long value) {
      return new Constant(type, value, null);
    }

    public static Constant ofString(DataType type, String value) {
      return new Constant(type, null, Bytes.of(value));
    }

    public static Constant ofNull(DataType type) {
      return new Constant(type, null, null);
    }

    public boolean isNull() {
      return longValue == null && bytesValue == null;
    }
  }

  /**
   * A resolved function or operator. {@code function} is a lower-case SQL name or an operator
   * symbol. Planners inspect these: {@code = <> < <= > >= + - * / %}, {@code not}, {@code is_null}
   * and {@code is_not_distinct_from}. A comparison's arguments have key-compatible types.
   */
  record Call(String function, List<Expression> arguments, DataType type) implements Expression {}

  /** A conversion with the semantics of an explicit CAST. */
  record Cast(Expression argument, DataType type) implements Expression {}

  /** Three-valued AND. An argument is evaluated only on rows that no earlier one made false. */
  record And(List<Expression> arguments) implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** Three-valued OR. An argument is evaluated only on rows that no earlier one made true. */
  record Or(List<Expression> arguments) implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }

  /** A searched CASE. Each result is evaluated only on the rows that take it. */
  record Case(List<Expression> conditions, List<Expression> results, Expression otherwise)
      implements Expression {
    @Override
    public DataType type() {
      return otherwise.type();
    }
  }

  /** The first non-NULL argument. Later arguments are evaluated only where needed. */
  record Coalesce(List<Expression> arguments) implements Expression {
    @Override
    public DataType type() {
      return arguments.getFirst().type();
    }
  }

  /** Three-valued {@code IN} over constants whose types are key-compatible with the argument. */
  record InList(Expression argument, List<Constant> values) implements Expression {
    @Override
    public DataType type() {
      return DataType.BOOLEAN;
    }
  }
}
