package dev.trivet.plan;

import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Counts what determines the memory of expressions and of their evaluators. */
public final class ExpressionSize {
  /** A term's evaluator keeps a value, a NULL flag and a selection for each row of a batch. */
  public static final int ROW_BYTES_PER_TERM = 16;

  private long termCount;
  private long stringBufferCount;
  private long listValueCount;
  private long constantBytes;

  public static ExpressionSize of(List<? extends Expression> expressions) {
    ExpressionSize size = new ExpressionSize();
    expressions.forEach(size::addExpression);
    return size;
  }

  /** Returns the expressions of {@code lists} that need buffers: no column, each constant once. */
  public static List<Expression> findEvaluated(List<List<Expression>> lists) {
    Set<Expression> constants = new HashSet<>();
    List<Expression> evaluated = new ArrayList<>();
    for (List<Expression> list : lists) {
      for (Expression term : list) {
        if (term instanceof Constant ? constants.add(term) : !(term instanceof Column)) {
          evaluated.add(term);
        }
      }
    }
    return evaluated;
  }

  public long getTermCount() {
    return termCount;
  }

  /** Returns the number of terms that compute byte strings. */
  public long getStringBufferCount() {
    return stringBufferCount;
  }

  /** Returns the number of constants in IN lists, which are not terms. */
  public long getListValueCount() {
    return listValueCount;
  }

  /** Returns the total length of byte string constants. */
  public long getConstantBytes() {
    return constantBytes;
  }

  private void addExpression(Expression expression) {
    termCount++;
    if (expression instanceof Constant constant) {
      addValue(constant);
    } else if (expression instanceof InList in) {
      listValueCount += in.values().size();
      in.values().forEach(this::addValue);
    } else if (!(expression instanceof Column) && !expression.type().isLong()) {
      stringBufferCount++;
    }
    for (Expression child : Expressions.getChildren(expression)) {
      addExpression(child);
    }
  }

  private void addValue(Constant constant) {
    if (constant.bytesValue() != null) {
      constantBytes += constant.bytesValue().data().length;
    }
  }
}
