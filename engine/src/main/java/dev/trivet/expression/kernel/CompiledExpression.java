package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Vector;

/** An executable expression. It reuses its buffers, so only one thread may use it. */
public interface CompiledExpression {
  /** Returns each row's value, valid until the next call and no longer than {@code batch}. */
  Vector evaluate(Batch batch);
}
