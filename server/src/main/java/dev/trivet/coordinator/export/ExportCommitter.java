package dev.trivet.coordinator.export;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.export.ExportTarget;
import dev.trivet.export.ExportedFiles;
import dev.trivet.io.Futures;
import dev.trivet.io.PlatformThreads;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.io.external.ObjectUpload;
import dev.trivet.io.external.ObjectUpload.Receipt;
import dev.trivet.io.external.StoreLocation;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims an empty destination with a marker, and publishes one set of files there. The marker stays
 * for as long as only some of them may be visible, so also if the coordinator dies.
 *
 * <p>An operator may empty or replace the destination at any time. So a file is published or
 * deleted only while this export's marker is there. A request can still take effect after another
 * export has claimed the destination. It then publishes nothing, because the claim discards all
 * uploads, and it deletes no rows, because the data files of two exports have different names.
 * Nothing deletes {@code _SUCCESS}, whose name is fixed, so its publication is the commit point.
 *
 * <p>The steps run in order on one platform thread. A cancellation returns at once, and the cleanup
 * follows the step that it interrupted.
 */
public final class ExportCommitter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ExportCommitter.class);
  private static final String SUCCESS_NAME = "_SUCCESS";
  private static final int CONNECTION_COUNT = 16;
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(1);

  private enum State {
    OPEN,
    /** {@code _SUCCESS} may be stored, so no data file may be deleted. */
    COMMITTING,
    ABORTED
  }

  private final StoreLocation location;
  private final ObjectStore store;
  private final String markerName = ExportTarget.MARKER_PREFIX + UUID.randomUUID();
  private final byte[] exportId =
      markerName.substring(ExportTarget.MARKER_PREFIX.length()).getBytes(StandardCharsets.UTF_8);
  private final ExecutorService thread = PlatformThreads.createExecutor("export-commit", 1);

  private final AtomicReference<State> state = new AtomicReference<>(State.OPEN);
  private volatile boolean isMarkerMissing;

  // Only the steps use these.
  private boolean hasMarker;
  private boolean isClaimed;
  private List<Receipt> publishedFiles = List.of();

  /** Performs no I/O. */
  public ExportCommitter(StoreLocation location) {
    this.location = location;
    store = location.openStore();
  }

  /**
   * Returns the marker's name. Of two exports that claim one destination at once, both may fail.
   */
  public String claimDestination() {
    runStep(
        () -> {
          checkEmpty();
          writeMarker();
          checkEmpty();
          discardUploads();
          // An earlier export may have published an upload just before it was discarded.
          checkEmpty();
          isClaimed = true;
        });
    return markerName;
  }

  /** Runs {@code onCommit} if the export has passed its commit point, even if this then throws. */
  public void commitFiles(ExportedFiles files, Runnable onCommit) {
    try {
      publishFiles(files);
    } catch (TrivetException error) {
      // Without the marker no file is known to remain.
      if (!abortIfOpen() && (error.getSqlState() == SqlState.QUERY_CANCELED || !isMarkerMissing)) {
        onCommit.run();
      }
      throw error;
    }
    onCommit.run();
  }

  /** Returns whether the export is aborted, so that it will never publish {@code _SUCCESS}. */
  private boolean abortIfOpen() {
    return state.compareAndExchange(State.OPEN, State.ABORTED) != State.COMMITTING;
  }

  private void publishFiles(ExportedFiles files) {
    runStep(
        () -> {
          publishedFiles = files.receipts();
          runForAll(
              publishedFiles,
              file -> {
                if (state.get() == State.OPEN) {
                  requireMarker();
                  store.publishUpload(file);
                }
              });
          requireMarker();
          discardUploads();
        });
    runStep(this::publishSuccess);
    runStep(
        () -> {
          requireMarker();
          // A repeated CreateMultipartUpload leaves the upload of the attempt without a response.
          discardUploads(SUCCESS_NAME);
          deleteMarker();
        });
  }

  /** Unless the files are committed, leaves the destination empty. */
  @Override
  public void close() {
    boolean _ = abortIfOpen();
    CompletableFuture<Void> cleanup =
        CompletableFuture.runAsync(this::deleteRemnants, thread)
            .exceptionally(
                error -> {
                  LOG.warn(
                      "the failed export to {} has left files: {}", location, error.getMessage());
                  return null;
                });
    thread.shutdown();
    if (!Thread.currentThread().isInterrupted()) {
      boolean _ = Futures.awaitQuietly(List.of(cleanup), CLEANUP_TIMEOUT);
    }
  }

  /** A cancellation does not interrupt {@code step}, whose requests would still take effect. */
  private void runStep(Runnable step) {
    Futures.checkInterrupted();
    Futures.await(CompletableFuture.runAsync(step, thread));
  }

  private void publishSuccess() {
    ObjectUpload upload = store.beginUpload(SUCCESS_NAME);
    try {
      upload.appendBytes(ByteBuffer.wrap(exportId));
      Receipt receipt = upload.finishUpload();
      requireMarker();
      // The cleanup of an aborted export discards the upload.
      if (state.compareAndSet(State.OPEN, State.COMMITTING)) {
        store.publishUpload(receipt);
      }
    } catch (TrivetException error) {
      try {
        upload.abortUpload();
        // After the abort, no delayed request can publish the upload.
        if (!isOwnSuccessStored()) {
          state.set(State.ABORTED);
        }
      } catch (TrivetException abortError) {
        error.addSuppressed(abortError);
      }
      throw error;
    }
  }

  private void checkEmpty() {
    Optional<String> other =
        store.listObjects("", name -> !name.equals(markerName), 1).stream().findFirst();
    if (other.isPresent()) {
      throw new TrivetException(
          SqlState.DUPLICATE_FILE,
          "the destination %s is not empty: it has \"%s\"%s"
              .formatted(
                  location,
                  other.get(),
                  other.get().startsWith(ExportTarget.MARKER_PREFIX)
                      ? ", the marker of a running or interrupted export"
                      : ""));
    }
  }

  private void deleteRemnants() {
    if (state.get() == State.COMMITTING) {
      if (hasMarker && !isOwnSuccessStored()) {
        return;
      }
    } else if (isClaimed) {
      requireMarker();
      discardUploads();
      runForAll(publishedFiles, file -> deleteOwnObject(file.name()));
      deleteMarker();
      // A worker keeps each file that it has finished before now, and discards any later one.
      store.discardUploads(ExportTarget.FILE_PREFIX, ExportTarget.formatNameInfix(markerName));
    }
    deleteMarker();
  }

  private void deleteOwnObject(String name) {
    requireMarker();
    store.deleteObject(name);
  }

  private void requireMarker() {
    if (!isMarkerStored()) {
      isMarkerMissing = true;
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "%s was replaced, unmounted or emptied during the export: its marker %s is missing"
              .formatted(location, markerName));
    }
  }

  private boolean isMarkerStored() {
    return store.findSize(markerName).isPresent();
  }

  private boolean isOwnSuccessStored() {
    return store.findSize(SUCCESS_NAME).orElse(0L) == exportId.length
        && Arrays.equals(store.readRange(SUCCESS_NAME, 0, exportId.length), exportId);
  }

  /**
   * Frees the uploads of failed attempts and exports. No reader sees them, so a failure is ignored.
   */
  private void discardUploads() {
    discardUploads(ExportTarget.FILE_PREFIX, SUCCESS_NAME);
  }

  private void discardUploads(String... namePrefixes) {
    try {
      for (String namePrefix : namePrefixes) {
        store.discardUploads(namePrefix);
      }
    } catch (TrivetException error) {
      LOG.warn("the export to {} may have left uploads: {}", location, error.getMessage());
    }
  }

  private void deleteMarker() {
    if (hasMarker) {
      store.deleteObject(markerName);
      hasMarker = false;
    }
  }

  private void writeMarker() {
    hasMarker = true;
    store.writeObject(markerName, 0, InputStream.nullInputStream());
  }

  /** Returns or throws only after every call has ended. */
  private static void runForAll(List<Receipt> files, Consumer<Receipt> action) {
    try (ExecutorService threads =
        PlatformThreads.createExecutor("export-commit", CONNECTION_COUNT)) {
      var _ =
          Futures.awaitAll(
              files.stream()
                  .map(file -> CompletableFuture.runAsync(() -> action.accept(file), threads))
                  .toList());
    }
  }
}
