package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;

/**
 * One block's grouping keys that contain a parameter or a session function. Binding replaces those
 * with constants, after which different keys can be equal, and a key can be folded into the
 * expression around it. So each such key is a column wherever the block has it.
 */
final class ParameterizedKeys {
  /** {@code inputs} names the parameters and session functions of {@code value}, in their order. */
  private record Key(List<String> inputs, Expression value, Column column) {}

  private final BindContext context;
  private final List<String> boundInputs = new ArrayList<>();
  private final List<Key> keys = new ArrayList<>();
  private final IdentityHashMap<Expression, List<String>> inputsByValue = new IdentityHashMap<>();

  ParameterizedKeys(BindContext context) {
    this.context = context;
  }

  /**
   * Adds the key that {@code binder} gives, if it has inputs. Its parts must be added before it.
   */
  void addKey(Supplier<Expression> binder) {
    int firstInput = boundInputs.size();
    Expression value = binder.get();
    List<String> inputs = List.copyOf(boundInputs.subList(firstInput, boundInputs.size()));
    if (!inputs.isEmpty() && keys.stream().noneMatch(key -> key.column.equals(value))) {
      Column column = context.getPlans().isolateValue(context.getTyping().resolveUntyped(value));
      context.getMatcher().addOpaqueValue(column);
      keys.add(new Key(inputs, value, column));
    }
  }

  /** Returns the result of {@code binder} for {@code syntax}, or the column of its key. */
  Expression bindNode(SqlExpression syntax, Supplier<Expression> binder) {
    int firstInput = boundInputs.size();
    Expression value = binder.get();
    if (syntax instanceof SqlExpression.Parameter parameter) {
      boundInputs.add("$" + parameter.number());
      if (value instanceof Expression.Constant constant) {
        // Two parameters may have one instance as their value.
        value =
            new Expression.Constant(constant.type(), constant.longValue(), constant.bytesValue());
      }
    } else if (syntax instanceof SqlExpression.FunctionCall call
        && value instanceof Expression.Constant
        && (call.arguments().isEmpty() || call.name().equals("current_setting"))) {
      boundInputs.add(call.name());
    }
    List<String> inputs = List.copyOf(boundInputs.subList(firstInput, boundInputs.size()));
    Expression result = replaceWithKey(value, inputs);
    if (!inputs.isEmpty()) {
      inputsByValue.put(result, inputs);
    }
    return result;
  }

  /** Returns {@code comparison} of two results of {@link #bindNode}, or the column of its key. */
  Expression matchComparison(Expression comparison, Expression left, Expression right) {
    return replaceWithKey(comparison, Plans.concatenate(getInputs(left), getInputs(right)));
  }

  /** A parameter without a value is a column with a negative id, and is named as its input. */
  private List<String> getInputs(Expression value) {
    return value instanceof Column column && column.id() < 0
        ? List.of(column.name())
        : inputsByValue.getOrDefault(value, List.of());
  }

  private Expression replaceWithKey(Expression value, List<String> inputs) {
    return keys.stream()
        .filter(key -> key.inputs.equals(inputs) && context.getMatcher().isMatch(value, key.value))
        .<Expression>map(Key::column)
        .findFirst()
        .orElse(value);
  }
}
