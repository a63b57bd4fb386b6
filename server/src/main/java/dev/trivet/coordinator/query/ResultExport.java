package dev.trivet.coordinator.query;

import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.export.ExportTarget;
import dev.trivet.export.ExportedFiles;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An export to which the workers may upload a query's rows. Only the last attempt's files count.
 */
public final class ResultExport implements ResultTarget {
  /** The stored output may fill a worker's pool, except for a part of its headroom. */
  private static final int MIN_POOL_BYTES_PER_UPLOAD_BYTE = 20;

  private final ExportTarget target;
  private volatile @Nullable ExportedFiles workerFiles;

  public ResultExport(ExportTarget target) {
    this.target = target;
  }

  /** Returns nothing if the rows are in the query's result. */
  public Optional<ExportedFiles> findWorkerFiles() {
    return Optional.ofNullable(workerFiles);
  }

  @Override
  public void discardWrite() {
    workerFiles = null;
  }

  /** Returns whether each of {@code workers} has the memory for an upload. */
  boolean fitsWorkers(List<WorkerStatus> workers) {
    long minBytes =
        MIN_POOL_BYTES_PER_UPLOAD_BYTE * target.location().openStore().getUploadBufferBytes();
    return workers.stream().allMatch(worker -> worker.memoryBytes() >= minBytes);
  }

  ExportTarget getTarget() {
    return target;
  }

  void completeWrite(ExportedFiles files) {
    workerFiles = files;
  }
}
