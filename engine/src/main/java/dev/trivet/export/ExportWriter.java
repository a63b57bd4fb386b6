package dev.trivet.export;

import dev.hardwood.writer.ColumnBatch;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Futures;
import dev.trivet.io.PlatformThreads;
import dev.trivet.io.external.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one stream of rows as files whose names sort in the order of the rows.
 *
 * <p>A platform thread encodes and uploads each batch while the caller reads the next. Neither a
 * row group's encoding nor a stalled store then holds a carrier thread or delays a cancellation.
 */
public final class ExportWriter {
  private static final long MIN_ROW_GROUP_BYTES = 1 << 20;
  private static final long MAX_ROW_GROUP_BYTES = 64 << 20;

  /** A row group's buffers grow geometrically, and its encoding is a further copy. */
  private static final int HEAP_BYTES_PER_ROW_GROUP_BYTE = 3;

  /** The initial buffers of a column, and its part of the footer. */
  private static final long HEAP_BYTES_PER_COLUMN = 8 << 10;

  /** Bounds the footer, which stays in memory until the file ends. */
  private static final int ROW_GROUPS_PER_FILE = 16;

  private interface FileStep {
    void run() throws IOException;
  }

  private final ExportTarget target;
  private final int task;
  private final int lane;
  private final ObjectStore store;
  private final ParquetColumns columns;
  private final ExecutorService thread = PlatformThreads.createExecutor("export", 1);
  private final long rowGroupBytes;
  private Future<?> lastStep = CompletableFuture.completedFuture(null);

  // Only the steps use these, until the last one has ended.
  private final List<ExportedFiles> finishedFiles = new ArrayList<>();
  private @Nullable ParquetUpload file;

  /**
   * Sizes {@code memory} to about {@code maxBytes}, or to less if the pool is short of it. No other
   * writer of the attempt has the same {@code task} and {@code lane}.
   */
  public ExportWriter(
      ExportTarget target, int task, int lane, MemoryReservation memory, long maxBytes) {
    this.target = target;
    this.task = task;
    this.lane = lane;
    store = target.location().openStore();
    columns = new ParquetColumns(target.names(), target.types());
    long fixedBytes = store.getUploadBufferBytes() + HEAP_BYTES_PER_COLUMN * target.names().size();
    long bytes = Math.min(MAX_ROW_GROUP_BYTES, maxBytes / HEAP_BYTES_PER_ROW_GROUP_BYTE);
    while (bytes > MIN_ROW_GROUP_BYTES
        && !memory.tryResizeWorkingSet(fixedBytes + HEAP_BYTES_PER_ROW_GROUP_BYTE * bytes)) {
      bytes /= 2;
    }
    rowGroupBytes = Math.max(MIN_ROW_GROUP_BYTES, bytes);
    memory.resize(fixedBytes + HEAP_BYTES_PER_ROW_GROUP_BYTE * rowGroupBytes);
  }

  /**
   * Uploads all of {@code rows}. May be called once.
   *
   * @param needsFile whether no rows give a file with only the schema, instead of none
   */
  public ExportedFiles uploadRows(BatchReader rows, boolean needsFile) {
    try {
      if (needsFile) {
        startStep(this::openFile);
      }
      long fileBytes = 0;
      for (Batch batch; (batch = rows.read()) != null; ) {
        Consumer<ColumnBatch> copy = columns.copyRows(batch);
        startStep(() -> openFile().writeRows(copy));
        fileBytes += countBytes(batch);
        if (fileBytes >= ROW_GROUPS_PER_FILE * rowGroupBytes) {
          startStep(this::finishFile);
          fileBytes = 0;
        }
      }
      startStep(this::finishFile);
      Futures.await(lastStep);
      return ExportedFiles.mergeAll(finishedFiles);
    } finally {
      Future<?> step = lastStep;
      // The interruption of a thread in a stalled file system blocks.
      Thread.startVirtualThread(() -> step.cancel(true));
      // The coordinator discards the upload if this fails too.
      var _ = CompletableFuture.runAsync(this::abortFile, thread);
      thread.shutdown();
    }
  }

  private static long countBytes(Batch batch) {
    long bytes = (long) Long.BYTES * batch.rowCount() * batch.columns().length;
    for (int row = 0; row < batch.rowCount(); row++) {
      bytes += BatchSizes.getStringBytes(batch, row);
    }
    return bytes;
  }

  private void startStep(FileStep step) {
    Futures.checkInterrupted();
    Futures.await(lastStep);
    lastStep =
        thread.submit(
            () -> {
              try {
                step.run();
              } catch (IOException error) {
                throw new UncheckedIOException(error);
              } catch (TrivetException error) {
                // IO_ERROR would blame this node's disk, and the query would run again without it.
                throw error.getSqlState() == SqlState.IO_ERROR
                    ? new TrivetException(SqlState.SYSTEM_ERROR, error.getMessage(), error)
                    : error;
              }
            });
  }

  private ParquetUpload openFile() throws IOException {
    if (file == null) {
      checkMarker();
      String name = target.formatFileName(task, lane, finishedFiles.size());
      file = new ParquetUpload(store, name, columns.getSchema(), rowGroupBytes);
    }
    return file;
  }

  private void finishFile() throws IOException {
    if (file != null) {
      finishedFiles.add(file.finishFile());
      // A file that was begun after the coordinator's cleanup would otherwise stay.
      checkMarker();
      file = null;
    }
  }

  private void checkMarker() {
    if (store.findSize(target.markerName()).isEmpty()) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "a worker does not see %s/%s, which the coordinator has written; all nodes must share the directory"
              .formatted(target.location(), target.markerName()));
    }
  }

  private void abortFile() {
    if (file != null) {
      file.abortFile();
    }
  }
}
