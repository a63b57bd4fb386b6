package dev.trivet.sql.binder;

import dev.trivet.columnar.ErrorDetail.PlanDemand;
import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.planner.FailingOperands;
import dev.trivet.sql.planner.LazySharedInputs;
import dev.trivet.sql.planner.OperandGuards;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a statement again after a value has raised an error that the result may not need. */
public final class GuardedRetry {

  private final BindContext context;
  private final Function<Binder, BoundQuery> bindStatement;

  /** Whether the plan that was bound last lacks a guard that can avoid an error. */
  private boolean hasOmittedGuard;

  private final FailingOperands failingOperands = new FailingOperands();

  GuardedRetry(BindContext context, Function<Binder, BoundQuery> bindStatement) {
    this.context = context;
    this.bindStatement = bindStatement;
  }

  /**
   * Returns the result of {@code runner} for the first guarded plan that succeeds.
   *
   * @param firstError the error of the plan without guards
   */
  public <T> T runAfterError(TrivetException firstError, Function<BoundQuery, T> runner) {
    if (!Retry.WITH_GUARDS.appliesTo(firstError)
        && !(isConfidential() && Retry.WITH_VIEW_BARRIERS.appliesTo(firstError))) {
      throw firstError;
    }
    TrivetException valueError = firstError;
    for (OperandGuards guards : OperandGuards.values()) {
      try {
        return runLazily(inputs -> bindGuarded(guards, inputs), runner);
      } catch (TrivetException error) {
        if (guards != OperandGuards.NONE && error.getSqlState().isLimitError()) {
          break;
        }
        if (error.getSqlState() == SqlState.STATEMENT_TOO_COMPLEX && !isConfidential()) {
          throw new TrivetException(
              SqlState.STATEMENT_TOO_COMPLEX,
              "cannot determine whether the result needs the row that raised \"%s\": %s"
                  .formatted(firstError.getMessage(), error.getMessage()));
        }
        if (!hasOmittedGuard || !Retry.WITH_GUARDS.appliesTo(error)) {
          throw error;
        }
        valueError = error;
      }
    }
    throw valueError;
  }

  /** See {@link RestrictedViews}. */
  private boolean isConfidential() {
    return context.isRestrictedRead();
  }

  /**
   * Runs a new plan whenever one proves to need a shared input that it has left out, or reports a
   * further operand that fails.
   */
  private <T> T runLazily(
      Function<LazySharedInputs, BoundQuery> binder, Function<BoundQuery, T> runner) {
    LazySharedInputs inputs = new LazySharedInputs();
    while (true) {
      try {
        return runner.apply(binder.apply(inputs));
      } catch (TrivetException error) {
        if (!Retry.WITH_DEMANDED_PART.appliesTo(error)
            || !recordDemand((PlanDemand) Objects.requireNonNull(error.getDetail()), inputs)) {
          throw error;
        }
      }
    }
  }

  /** Only the complete plan shows whether a subquery has the only uses of a shared input. */
  private BoundQuery bindGuarded(OperandGuards guards, LazySharedInputs inputs) {
    BindContext binding = createBinding(guards, null);
    BoundQuery query = bindStatement.apply(new Binder(binding));
    if (binding.getPlans().hasSplitSharedInput()) {
      binding = createBinding(guards, inputs);
      query = bindStatement.apply(new Binder(binding));
    }
    hasOmittedGuard = binding.getPlans().hasOmittedGuard();
    return query;
  }

  private BindContext createBinding(OperandGuards guards, @Nullable LazySharedInputs inputs) {
    BindContext binding = context.createRebinding(true);
    binding.getPlans().configureGuards(guards, inputs);
    binding.getPlans().setFailingOperands(failingOperands);
    return binding;
  }

  /** Returns false if an earlier run has made the same demand. */
  private boolean recordDemand(PlanDemand demand, LazySharedInputs inputs) {
    return switch (demand.part()) {
      case SHARED_INPUT -> inputs.recordDemand(demand.key());
      case FAILING_OPERAND -> failingOperands.recordFailure(demand.key());
    };
  }
}
