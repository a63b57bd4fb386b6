package dev.trivet.optimizer.incremental;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Sort;
import java.util.List;

/**
 * How one operator summarizes its input, such that the states of two multisets merge to that of
 * their union. All states of one form have the same columns.
 */
sealed interface StateForm permits AggregateState, StateForm.TopRows, StateForm.AllRows {
  PlanNode getInput();

  /** {@code rows} has the outputs of {@link #getInput}. */
  PlanNode createState(PlanNode rows);

  /** Returns one state for the union of {@code states}, with columns that match by position. */
  PlanNode mergeStates(PlanNode states);

  /** Returns the operator's own rows and columns. */
  PlanNode finishState(PlanNode state);

  /** Returns the input columns in which the rows of two merged states must have no common value. */
  default List<Column> getDisjointColumns() {
    return List.of();
  }

  /** The rows up to a sort's limit. */
  record TopRows(Sort sort) implements StateForm {
    @Override
    public PlanNode getInput() {
      return sort.input();
    }

    @Override
    public PlanNode createState(PlanNode rows) {
      return new Sort(rows, sort.keys(), 0, sort.offset() + sort.limit());
    }

    @Override
    public PlanNode mergeStates(PlanNode states) {
      return createState(states);
    }

    @Override
    public PlanNode finishState(PlanNode state) {
      return PlanNodes.replaceInput(sort, state);
    }
  }

  /** The rows themselves. */
  record AllRows(PlanNode input) implements StateForm {
    @Override
    public PlanNode getInput() {
      return input;
    }

    @Override
    public PlanNode createState(PlanNode rows) {
      return rows;
    }

    @Override
    public PlanNode mergeStates(PlanNode states) {
      return states;
    }

    @Override
    public PlanNode finishState(PlanNode state) {
      return state;
    }
  }
}
