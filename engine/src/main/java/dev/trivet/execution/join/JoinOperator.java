package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.OperatorContext;

/** The probe of a join on one lane. */
public final class JoinOperator implements BatchSink {
  private final BatchSink prober;

  public JoinOperator(
      JoinSpec spec, BuildSide build, OperatorContext context, BatchSink downstream) {
    prober = new ProbeGroup(spec, build, context, 1).openProber(downstream);
  }

  @Override
  public void accept(Batch batch) {
    prober.accept(batch);
  }

  @Override
  public boolean needsInput() {
    return prober.needsInput();
  }

  @Override
  public void finish() {
    prober.finish();
  }
}
