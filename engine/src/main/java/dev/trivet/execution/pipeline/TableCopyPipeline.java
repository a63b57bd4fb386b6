package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.storage.scan.ScanFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Scans a whole table on a node's first task: from the node's copy, or else from the replicas. */
record TableCopyPipeline(FragmentExecutor executor, Scan scan, Scope scope) implements Pipeline {
  @Override
  public void run(List<BatchSink> sinks) {
    List<BatchReader> readers = new ArrayList<>(Collections.nCopies(sinks.size(), () -> null));
    if (!scope.isFirstTask()) {
      executor.transferRows(readers, sinks);
      return;
    }
    Optional<BatchReader> copy = executor.inputs.getTables().openTableCopy(scan);
    if (copy.isEmpty()) {
      int[] allBuckets = IntStream.range(0, executor.getBucketCount()).toArray();
      new ScanPipeline(executor, scan, scope.enterTableCopy(allBuckets)).run(sinks);
      return;
    }
    ScanPipeline filterSource = new ScanPipeline(executor, scan, scope);
    filterSource.discard(); // It never runs, so it must not be prefetched.
    filterSource.awaitRuntimeFilters();
    readers.set(0, copy.get());
    executor.transferRows(
        readers, LaneSinks.wrapEach(sinks, sink -> filterRows(filterSource.createFilters(), sink)));
  }

  /**
   * Returns a sink for rows with all of the scan's columns, which gives {@code sink} the scan's
   * output.
   */
  private BatchSink filterRows(List<ScanFilter> filters, BatchSink sink) {
    List<Column> columns = scan.columns().stream().map(ScanColumn::column).toList();
    int[] outputIndexes = Column.findIndexes(scan.outputs(), columns);
    BatchSink chain =
        new ForwardingSink(sink) {
          @Override
          public void accept(Batch batch) {
            downstream.accept(batch.selectColumns(outputIndexes));
          }
        };
    for (ScanFilter filter : filters.reversed()) {
      chain = FilterOperator.create(filter, columns.size(), chain);
    }
    return chain;
  }
}
