package dev.trivet.coordinator.query;

import dev.trivet.export.ExportTarget;
import dev.trivet.export.ExportedFiles;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An export to which the workers may upload a query's rows. Only the last attempt's files count.
 */
public final class ResultExport implements ResultTarget {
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

  ExportTarget getTarget() {
    return target;
  }

  void completeWrite(ExportedFiles files) {
    workerFiles = files;
  }
}
