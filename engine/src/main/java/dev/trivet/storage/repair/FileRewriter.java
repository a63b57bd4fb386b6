package dev.trivet.storage.repair;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.RecentFailures;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.table.FileInventory;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of sections that have moved to other workers, and upgrades files without a backup
 * of their indexes. A {@link SectionEraser} frees most of the space at once, even on a full disk. A
 * later rewrite copies a file's remaining sections to a new one, whose columns are contiguous.
 */
public final class FileRewriter {
  private static final Logger LOG = LoggerFactory.getLogger(FileRewriter.class);

  /** A rewrite copies at most nine times the bytes by which it shortens a file. */
  private static final double MIN_LIVE_FRACTION = 0.9;

  /**
   * The part of the free space for a rewrite that frees nothing beyond holes. The copies of one
   * round leave this much.
   */
  private static final double OPTIONAL_FRACTION = 0.2;

  /** Rewrites take at most a quarter of the time. */
  private static final int PAUSE_RATIO = 3;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SectionStore store;
  private final SectionCopier copier;
  private final IoAccount account;
  private final Clock clock = Clock.getSystemClock();
  private final BlockingQueue<Long> uncheckedLoadIds = new LinkedBlockingQueue<>();
  private final Set<Long> failedLoadIds = new HashSet<>();
  private final RecentFailures<Long> recentFailures = new RecentFailures<>();

  /** The free space that each pending rewrite waits for. */
  private final Map<StripedFile, Long> requiredBytesByFile = new LinkedHashMap<>();

  public FileRewriter(SectionStore store, SectionCopier copier, IoAccount account) {
    this.store = store;
    this.copier = copier;
    this.account = account;
  }

  /** Schedules a check of a load's files, which only the leader may order. */
  public void scheduleCheck(long loadId) {
    if (!uncheckedLoadIds.contains(loadId)) {
      uncheckedLoadIds.add(loadId);
    }
  }

  public void runUntilInterrupted() {
    try {
      long resumeNanos = clock.getNanoTime();
      while (!Thread.currentThread().isInterrupted()) {
        scheduleDueRetries();
        long pauseNanos = resumeNanos - clock.getNanoTime();
        Optional<StripedFile> file =
            pauseNanos <= 0 && uncheckedLoadIds.isEmpty() ? findFittingRewrite() : Optional.empty();
        if (file.isPresent()) {
          resumeNanos = PAUSE_RATIO * rewriteFile(file.get()) + clock.getNanoTime();
        } else {
          checkNextLoad(pauseNanos > 0 ? pauseNanos : POLL_INTERVAL_NANOS);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void scheduleDueRetries() {
    for (long loadId : List.copyOf(failedLoadIds)) {
      if (!recentFailures.contains(loadId)) {
        failedLoadIds.remove(loadId);
        scheduleCheck(loadId);
      }
    }
  }

  private void checkNextLoad(long timeoutNanos) throws InterruptedException {
    Long loadId = uncheckedLoadIds.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    if (loadId != null) {
      store
          .listChangeableFiles(loadId)
          .forEach((file, sections) -> runForLoad(loadId, () -> checkFile(file, sections)));
    }
  }

  private void checkFile(StripedFile file, List<Section> sections) {
    long liveBytes = sections.stream().mapToLong(Section::getFileBytes).sum();
    long fileBytes = file.readSize();
    Set<Integer> buckets = sections.stream().map(Section::bucket).collect(Collectors.toSet());
    // A rewrite also frees the space if the eraser fails.
    long holeBytes = 0;
    long unusedBytes = 0;
    try {
      holeBytes = new SectionEraser(file, buckets, account).eraseSections();
    } finally {
      if (liveBytes < MIN_LIVE_FRACTION * (fileBytes - holeBytes)) {
        requiredBytesByFile.put(file, FileInventory.computeRewriteSpace(liveBytes));
        unusedBytes = fileBytes - holeBytes - liveBytes;
      } else if (liveBytes < MIN_LIVE_FRACTION * fileBytes
          || !new SectionDirectory(file, account).hasBackup()) {
        requiredBytesByFile.put(file, (long) (liveBytes / OPTIONAL_FRACTION));
      }
    }
    store.markChecked(file, unusedBytes);
  }

  private Optional<StripedFile> findFittingRewrite() {
    long freeBytes = requiredBytesByFile.isEmpty() ? 0 : store.getFreeBytes();
    return requiredBytesByFile.entrySet().stream()
        .filter(rewrite -> rewrite.getValue() <= freeBytes)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns the elapsed nanoseconds. A suspect section stays in {@code file} until its repair. */
  private long rewriteFile(StripedFile file) {
    long startNanos = clock.getNanoTime();
    requiredBytesByFile.remove(file);
    List<Section> sections =
        store.listIntactSections(file.loadId()).stream()
            .filter(section -> section.file().fileId() == file.fileId())
            .toList();
    List<Integer> buckets = sections.stream().map(Section::bucket).sorted().toList();
    runForLoad(file.loadId(), () -> copier.rewriteSections(file.loadId(), buckets));
    if (store.listChangeableFiles(file.loadId()).containsKey(file)) {
      scheduleRetry(file.loadId());
    }
    return clock.getNanoTime() - startNanos;
  }

  /** After a failure of {@code action}, the load's files are checked again later. */
  private void runForLoad(long loadId, Runnable action) {
    try {
      action.run();
    } catch (TrivetException e) {
      LOG.info("a rewrite of the files of load {} will be retried: {}", loadId, e.getMessage());
      scheduleRetry(loadId);
    }
  }

  private void scheduleRetry(long loadId) {
    recentFailures.add(loadId);
    failedLoadIds.add(loadId);
  }
}
