package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.Work;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.Routing;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The last operator of a {@link Candidate}. Only the chosen candidate's steps become plan nodes.
 */
sealed interface Step {
  /** A plan leaf. */
  record Source(PlanNode node) implements Step {}

  /** An operator with one input. If {@code perBucket}, it runs once for each bucket. */
  record Operator(Candidate input, UnaryOperator<PlanNode> factory, boolean perBucket)
      implements Step {}

  /** An exchange. */
  record Transfer(Candidate input, Routing routing) implements Step {}

  /**
   * A join. If {@code globalFilter}, its cost includes a runtime filter that is sent to every
   * worker.
   */
  record HashJoin(
      JoinProblem problem,
      Candidate probe,
      Candidate build,
      boolean perBucket,
      boolean globalFilter,
      long maxResidentBytes)
      implements Step {}

  /** The end of a fragment, and the read of its output in a later one. */
  record Materialize(Candidate input, double residentFraction, Work writeWork) implements Step {}

  /** UNION ALL. */
  record Concatenate(List<Candidate> inputs, List<Column> outputs) implements Step {}
}
