package dev.trivet.storage;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.storage.StorageMessages.DeleteSections;
import dev.trivet.storage.StorageMessages.SectionSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of sections that have moved to other workers. Files never change, so it copies
 * the remaining sections to a new file, whose commit deletes the old one.
 */
final class FileRewriter {
  private static final Logger LOG = LoggerFactory.getLogger(FileRewriter.class);

  /** A rewrite copies at most nine times the bytes that it frees. */
  private static final double MIN_LIVE_FRACTION = 0.9;

  private final SectionStore store;
  private final SectionCopier copier;
  private final RoundFence fence;
  private final String nodeId;
  private final BlockingQueue<Long> loadIds = new LinkedBlockingQueue<>();
  private OptionalLong rewrittenLoadId = OptionalLong.empty(); // Guarded by this.

  FileRewriter(SectionStore store, SectionCopier copier, RoundFence fence, String nodeId) {
    this.fence = fence;
    this.store = store;
    this.copier = copier;
    this.nodeId = nodeId;
  }

  /**
   * Deletes sections, and schedules a check of their load's files. It first waits for a running
   * rewrite of the load, whose commit would bring the sections back.
   */
  synchronized void deleteSections(DeleteSections request) {
    long loadId = request.loadId();
    try {
      while (rewrittenLoadId.equals(OptionalLong.of(loadId))) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    fence.runInRound(
        request.roundId(),
        () ->
            store.deleteSections(
                loadId, request.buckets()::contains, request.releasesRetainedFiles()));
    loadIds.add(loadId);
  }

  void runUntilInterrupted() {
    try {
      while (true) {
        long loadId = loadIds.take();
        setRewrittenLoad(OptionalLong.of(loadId));
        try {
          store.listIntactSections(loadId).stream()
              .collect(Collectors.groupingBy(Section::file))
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

  private void rewriteIfSparse(StripedFile file, List<Section> sections) {
    long liveBytes = sections.stream().mapToLong(Section::getFileBytes).sum();
    try {
      if (liveBytes < MIN_LIVE_FRACTION * file.readSize()) {
        copier.writeFiles(
            file.loadId(),
            sections.stream()
                .map(Section::bucket)
                .sorted()
                .map(bucket -> new SectionSource(bucket, List.of(nodeId)))
                .toList());
      }
    } catch (TrivetException e) {
      LOG.info("{} keeps its unused space: {}", file.getPartName(0), e.getMessage());
    }
  }
}
