package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.partition.PartitionSink;
import dev.trivet.execution.sort.ExternalSorter;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.RankLimit;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.Arrays;
import java.util.List;

/** The operator of a {@link PlanNode.Window}. */
public final class WindowOperator implements PartitionSink {
  private final PlanNode.Window node;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final ExternalSorter sorter;
  private final BatchGatherer gatherer;
  private final boolean hasStringResults;
  private long rowCount;

  private WindowOperator(
      PlanNode.Window node, List<Field> fields, OperatorContext context, BatchSink downstream) {
    this.node = node;
    this.context = context;
    this.downstream = downstream;
    sorter =
        new ExternalSorter(
            Field.getTypes(fields),
            SortedInput.getSortOrder(node),
            PlanNode.Sort.NO_LIMIT,
            context);
    hasStringResults = node.calls().stream().anyMatch(call -> call.output().type().isString());
    gatherer = new BatchGatherer(fields.size());
  }

  public static PartitionSink create(
      PlanNode.Window node,
      List<Field> inputFields,
      OperatorContext context,
      BatchSink downstream) {
    StringCodes codes = new StringCodes(node, inputFields);
    return codes.encodeInput(
        createCoded(codes.codedNode, codes.codedFields, context, codes.decodeOutput(downstream)));
  }

  private static PartitionSink createCoded(
      PlanNode.Window node,
      List<Field> inputFields,
      OperatorContext context,
      BatchSink downstream) {
    PartitionSink window = new WindowOperator(node, inputFields, context, downstream);
    if (HashWindowOperator.canCompute(node) && context.getChoices().allows(Choice.HASH_WINDOWS)) {
      return new HashWindowOperator(node, inputFields, context, window, downstream);
    }
    RankLimit limit = node.rankLimit();
    return limit == null
        ? window
        : RankFilterOperator.createFinal(
            new PlanNode.RankFilter(node.input(), node.partitionKeys(), node.order(), limit),
            inputFields,
            context,
            window);
  }

  @Override
  public void accept(Batch batch) {
    sorter.add(batch);
    rowCount += batch.rowCount();
  }

  @Override
  public void endPartition() {
    try (SortedInput input = new SortedInput(node, sorter.materialize(), rowCount, context)) {
      emitRows(input);
    }
    sorter.clearRows();
    rowCount = 0;
  }

  @Override
  public void finish() {
    endPartition();
    sorter.close();
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private void emitRows(SortedInput input) {
    WindowFunction[] functions =
        node.calls().stream()
            .map(call -> WindowFunction.create(call, input))
            .toArray(WindowFunction[]::new);
    CurrentRow current = new CurrentRow(input);
    RowCursor cursor = input.openCursor();
    int[] rows = new int[(int) Math.min(rowCount, context.getBatchRowCount())];
    long position = 0;
    while (position < rowCount && downstream.needsInput()) {
      context.checkpoint();
      int count = 0;
      do {
        rows[count] = cursor.seek(position + count);
      } while (++count < rows.length && cursor.isBuffered(position + count));
      count = BatchSizes.findEnd(cursor.getBatch(), rows, 0, count);
      Batch output = evaluate(functions, current, gatherer.gather(cursor.getBatch(), rows, count));
      position += output.rowCount();
      downstream.accept(output);
    }
  }

  /** Returns the first rows of {@code batch} with their results, as many as fill one batch. */
  private Batch evaluate(WindowFunction[] functions, CurrentRow current, Batch batch) {
    int count = 0;
    for (long bytes = 0; count < batch.rowCount() && bytes < Batch.MAX_STRING_BYTES; count++) {
      current.advance(batch, count);
      for (WindowFunction function : functions) {
        function.evaluateRow(current);
        bytes += hasStringResults ? function.getResultBytes(count) : 0;
      }
    }
    int inputCount = batch.columns().length;
    Vector[] columns = Arrays.copyOf(batch.columns(), inputCount + functions.length);
    for (int i = 0; i < functions.length; i++) {
      columns[inputCount + i] = functions[i].getResults(count);
    }
    return new Batch(count, columns);
  }
}
