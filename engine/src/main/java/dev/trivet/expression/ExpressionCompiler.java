package dev.trivet.expression;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.List;

/** Builds the evaluator of an expression over batches whose columns are {@code input}. */
@SuppressWarnings("DoNotCallSuggester") // The bodies follow in the next commit.
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static CompiledExpression compile(Expression expression, List<Column> input) {
    throw Errors.createUnsupported("evaluation");
  }

  public static CompiledFilter compileFilter(Expression predicate, List<Column> input) {
    throw Errors.createUnsupported("evaluation");
  }
}
