package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** A {@link PlanNode.Sort} whose inputs are each sorted on their own thread, and then merged. */
public final class ParallelSort {
  private final PlanNode.Sort node;
  private final List<DataType> types;
  private final RowOrder order;
  private final OperatorContext context;
  private final List<ExternalSorter> sorters = new CopyOnWriteArrayList<>();
  private final List<BatchReader> sortedInputs = new CopyOnWriteArrayList<>();

  public ParallelSort(PlanNode.Sort node, List<Field> inputFields, OperatorContext context) {
    this.node = node;
    this.context = context;
    types = Field.getTypes(inputFields);
    order = RowOrder.of(node.keys(), node.input().outputs());
  }

  /** Opens an input. Finishing it sorts its rows. */
  public BatchSink openInput() {
    long keptRowCount = node.offset() + Math.min(node.limit(), Long.MAX_VALUE - node.offset());
    ExternalSorter sorter = new ExternalSorter(types, order, keptRowCount, context);
    sorters.add(sorter);
    return new BatchSink() {
      @Override
      public void accept(Batch batch) {
        sorter.add(batch);
      }

      @Override
      public void finish() {
        sortedInputs.add(sorter.openReader());
      }
    };
  }

  /**
   * Pushes the result into {@code sink} without finishing it, once all inputs are finished.
   *
   * @param laneRunner runs its argument on all lanes at once, and waits for them
   */
  public void emitRows(BatchSink sink, Consumer<Runnable> laneRunner) {
    int batchRowCount = context.getBatchRowCount();
    try {
      if (sortedInputs.size() == 1) {
        sortedInputs.getFirst().transferTo(new LimitSink(node.offset(), node.limit(), sink));
      } else {
        RangeMerger merger =
            new RangeMerger(sortedInputs, types, order, node.offset(), node.limit(), batchRowCount);
        laneRunner.accept(
            () ->
                merger.mergeRanges(
                    context::checkpoint, batches -> () -> pushBatches(batches, sink)));
      }
    } finally {
      sortedInputs.forEach(BatchReader::close);
      sorters.forEach(ExternalSorter::close);
      sortedInputs.clear();
    }
  }

  private static boolean pushBatches(List<Batch> batches, BatchSink sink) {
    batches.stream().takeWhile(_ -> sink.needsInput()).forEach(sink::accept);
    return sink.needsInput();
  }
}
