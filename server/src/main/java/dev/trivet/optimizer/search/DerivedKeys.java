package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Hash keys for a join whose condition has no selective equality. A side may repeat each row with
 * several keys, and then every pair of rows that satisfies the condition matches exactly once.
 *
 * @param residual further conjuncts of the join, which reject repeated matches
 */
record DerivedKeys(Side left, Side right, List<Expression> residual) {
  /**
   * The keys of one input.
   *
   * @param factory appends the keys' columns to the input
   * @param copyCount the expected output rows of {@code factory} for each input row
   */
  record Side(List<JoinProblem.Operand> keys, UnaryOperator<PlanNode> factory, double copyCount) {
    Candidate addKeys(Candidate input) {
      RowSize size = input.size().withRowCount(input.size().rowCount() * copyCount);
      return input.addOperator(factory, size, input.distribution(), CpuCosts.getCopyNanos(size));
    }
  }
}
