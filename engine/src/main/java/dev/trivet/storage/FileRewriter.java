package dev.trivet.storage;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.storage.StorageMessages.DeleteSections;
import dev.trivet.storage.StorageMessages.SectionSource;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of sections that have moved to other workers. Files never change, so it copies
 * the remaining sections to a new file, whose commit deletes the old one. A rewrite that fails or
 * does not fit is retried, and the inventory lists it so that the leader can make room.
 */
final class FileRewriter {
  private static final Logger LOG = LoggerFactory.getLogger(FileRewriter.class);

  /** A rewrite copies at most nine times the bytes that it frees. */
  private static final double MIN_LIVE_FRACTION = 0.9;

  private static final long RETRY_INTERVAL_MILLIS = 1000;

  private final SectionStore store;
  private final SectionCopier copier;
  private final RoundFence fence;
  private final String nodeId;
  private final BlockingQueue<Long> loadIds = new LinkedBlockingQueue<>();
  private final Set<Long> deferredLoadIds = new HashSet<>();
  private final RecentFailures<Long> failedLoadIds = new RecentFailures<>();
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
        Long loadId = loadIds.poll(RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (loadId == null) {
          loadIds.addAll(deferredLoadIds);
          deferredLoadIds.clear();
          continue;
        }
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
      long fileBytes = file.readSize();
      boolean isSparse = liveBytes < MIN_LIVE_FRACTION * fileBytes;
      store.setUnusedBytes(file, isSparse ? fileBytes - liveBytes : 0);
      if (!isSparse) {
        return;
      }
      if (!failedLoadIds.contains(file.loadId())
          && FileInventory.computeRewriteSpace(liveBytes) <= store.getFreeBytes()) {
        copier.writeFiles(
            file.loadId(),
            sections.stream()
                .map(Section::bucket)
                .sorted()
                .map(bucket -> new SectionSource(bucket, List.of(nodeId)))
                .toList());
      }
      // The file also outlasts a rewrite during which a copy has restored one of its sections.
      if (store.listIntactSections(file.loadId()).stream()
          .anyMatch(section -> section.file().fileId() == file.fileId())) {
        deferredLoadIds.add(file.loadId());
      }
    } catch (TrivetException e) {
      LOG.info("the rewrite of {} failed: {}", file.getPartName(0), e.getMessage());
      failedLoadIds.add(file.loadId());
      deferredLoadIds.add(file.loadId());
    }
  }
}
