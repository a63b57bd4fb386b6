package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.sql.ast.SqlExpression;
import java.util.ArrayList;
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
    } else if (syntax instanceof SqlExpression.FunctionCall call
        && value instanceof Expression.Constant
        && (call.arguments().isEmpty() || call.name().equals("current_setting"))) {
      boundInputs.add(call.name());
    }
    List<String> inputs = boundInputs.subList(firstInput, boundInputs.size());
    return keys.stream()
        .filter(key -> key.inputs.equals(inputs) && context.getMatcher().isMatch(value, key.value))
        .<Expression>map(Key::column)
        .findFirst()
        .orElse(value);
  }
}
