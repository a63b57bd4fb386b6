package dev.trivet.storage.replica;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.Rowset;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StorageMessages.RowsetSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of rowsets that have moved to other workers. Files never change, so it copies the
 * remaining rowsets to a new file, whose commit deletes the old one.
 */
public final class FileRewriter {
  private static final Logger LOG = LoggerFactory.getLogger(FileRewriter.class);

  /** A rewrite copies at most nine times the bytes that it frees. */
  private static final double MIN_LIVE_FRACTION = 0.9;

  private final RowsetStore store;
  private final RowsetCopier copier;
  private final String nodeId;
  private final BlockingQueue<Long> loadIds = new LinkedBlockingQueue<>();

  @GuardedBy("this")
  private OptionalLong rewrittenLoadId = OptionalLong.empty();

  public FileRewriter(RowsetStore store, RowsetCopier copier, String nodeId) {
    this.store = store;
    this.copier = copier;
    this.nodeId = nodeId;
  }

  /**
   * Deletes rowsets, and schedules a check of their load's files. It first waits for a running
   * rewrite of the load, whose commit would bring the rowsets back.
   */
  public synchronized void deleteRowsets(long loadId, BucketSet buckets) {
    try {
      while (rewrittenLoadId.equals(OptionalLong.of(loadId))) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    store.deleteRowsets(loadId, buckets::contains);
    loadIds.add(loadId);
  }

  public void runUntilInterrupted() {
    try {
      while (true) {
        long loadId = loadIds.take();
        setRewrittenLoad(OptionalLong.of(loadId));
        try {
          store.listIntactRowsets(loadId).stream()
              .collect(Collectors.groupingBy(Rowset::file))
              .forEach(this::rewriteIfSparse);
        } finally {
          setRewrittenLoad(OptionalLong.empty());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void setRewrittenLoad(OptionalLong loadId) {
    rewrittenLoadId = loadId;
    notifyAll();
  }

  private void rewriteIfSparse(StripedFile file, List<Rowset> rowsets) {
    long liveBytes = rowsets.stream().mapToLong(Rowset::getFileBytes).sum();
    try {
      if (liveBytes < MIN_LIVE_FRACTION * file.readSize()) {
        copier.writeFiles(
            file.loadId(),
            rowsets.stream()
                .map(Rowset::bucket)
                .sorted()
                .map(bucket -> new RowsetSource(bucket, List.of(nodeId)))
                .toList());
      }
    } catch (TrivetException e) {
      LOG.info("{} keeps its unused space: {}", file.getPartName(0), e.getMessage());
    }
  }
}
