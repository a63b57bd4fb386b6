package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.plan.Column;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.storage.scan.ScanFilter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A runtime filter that only selects pages, and selects all of them until it has been built. */
final class PendingKeyFilter implements ScanFilter {
  private final CompletableFuture<Optional<KeyFilter>> filter;
  private final RuntimeFilter.Target target;
  private final int[] columnIndexes;
  private @Nullable ScanFilter boundFilter;

  PendingKeyFilter(
      CompletableFuture<Optional<KeyFilter>> filter,
      RuntimeFilter.Target target,
      int[] columnIndexes) {
    this.filter = filter;
    this.target = target;
    this.columnIndexes = columnIndexes;
  }

  @Override
  public int[] getColumnIndexes() {
    return columnIndexes;
  }

  @Override
  public boolean mayMatch(long[] minimums, long[] maximums) {
    ScanFilter bound = tryBindFilter();
    return bound == null || bound.mayMatch(minimums, maximums);
  }

  @Override
  public boolean mayMatchInBucket(int bucket, int bucketCount, long[] minimums, long[] maximums) {
    ScanFilter bound = tryBindFilter();
    return bound == null || bound.mayMatchInBucket(bucket, bucketCount, minimums, maximums);
  }

  private @Nullable ScanFilter tryBindFilter() {
    if (boundFilter == null && filter.isDone() && filter.join().isPresent()) {
      boundFilter =
          filter
              .join()
              .get()
              .bind(Column.getTypes(target.columns()), columnIndexes, target.isDistributionKey());
    }
    return boundFilter;
  }

  @Override
  public int select(Batch columns, int[] selection) {
    throw new IllegalStateException("a lane uses the pending runtime filter " + target.id());
  }
}
