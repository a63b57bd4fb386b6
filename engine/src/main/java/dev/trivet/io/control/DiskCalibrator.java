package dev.trivet.io.control;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.io.disk.FileSpan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures a disk's rate and seek time from the elapsed time of uncached reads of a new file. */
public final class DiskCalibrator {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCalibrator.class);
  private static final String FILE_NAME = "calibration.tmp";
  private static final int PAGE_BYTES = DiskFile.ALIGNMENT_BYTES;
  private static final int MIN_REQUEST_COUNT = 4;
  private static final int MAX_WRITE_BYTES = 1 << 20;
  private static final int MAX_FILE_BYTES = 128 << 20;
  private static final int SEQUENTIAL_REQUEST_COUNT = 32;
  private static final int RANDOM_REQUEST_COUNT = 128;
  private static final Duration PHASE_DURATION = Duration.ofMillis(300);

  private final Disk disk;
  private final Clock clock;
  private final IoAccount account = new IoAccount();
  private final SplittableRandom random = new SplittableRandom(1);

  public DiskCalibrator(Disk disk) {
    this.disk = disk;
    clock = disk.getClock();
  }

  /**
   * Replaces the disk's rates with newly measured ones. A full or failed disk keeps its rates,
   * which real work corrects, so that its worker can still serve reads and delete files.
   */
  public DiskRates calibrateDisk() {
    disk.setRates(measureDisk());
    return disk.getRates();
  }

  /** Like {@link #calibrateDisk}, but only returns the rates. */
  DiskRates measureDisk() {
    try {
      return measureRates();
    } catch (TrivetException e) {
      Futures.checkInterrupted();
      LOG.warn("could not calibrate disk {}: {}", disk.getRoot(), e.getMessage());
      return disk.getRates();
    }
  }

  private DiskRates measureRates() {
    try (DiskFile file = disk.createUncached(FILE_NAME)) {
      fillFile(file);
      long pageCount = file.getSize() / PAGE_BYTES;
      int runBytes = (int) Math.max(1, pageCount / SEQUENTIAL_REQUEST_COUNT) * PAGE_BYTES;
      LongStream runStarts = LongStream.range(0, file.getSize() / runBytes).map(i -> i * runBytes);
      double bytesPerSecond = runBytes / timeReads(file, runStarts, runBytes);
      LongStream pageStarts =
          random.longs(RANDOM_REQUEST_COUNT, 0, pageCount / 2).map(i -> 2 * i * PAGE_BYTES);
      double seekSeconds = timeReads(file, pageStarts, PAGE_BYTES) - PAGE_BYTES / bytesPerSecond;
      return new DiskRates(bytesPerSecond, Math.max(0, seekSeconds));
    } finally {
      disk.delete(FILE_NAME);
    }
  }

  /**
   * Returns the seconds per request of a disk that completed its backlog at {@code timesNanos}. A
   * busy host reports completions late but never early, so this is the slope of the lowest line
   * from the first third of the times to the last third. That also ignores an initial burst.
   */
  public static double findSecondsPerRequest(long[] timesNanos) {
    int count = timesNanos.length;
    double lowestMiddle = Double.POSITIVE_INFINITY;
    double bestSlope = 0;
    for (int first = 0; first < Math.ceilDiv(count, 3); first++) {
      for (int last = count - Math.ceilDiv(count, 3); last < count; last++) {
        double slope = (double) (timesNanos[last] - timesNanos[first]) / (last - first);
        double middle = (timesNanos[first] - timesNanos[0]) + slope * ((count - 1) / 2.0 - first);
        if (middle < lowestMiddle) {
          lowestMiddle = middle;
          bestSlope = slope;
        }
      }
    }
    return Math.max(bestSlope, 1) / 1e9;
  }

  /** Writes random bytes, which no file system can compress, for the duration of one phase. */
  private void fillFile(DiskFile file) {
    long deadlineNanos = clock.getNanoTime() + PHASE_DURATION.toNanos();
    long maxBytes = Math.min(MAX_FILE_BYTES, disk.getFreeBytes() / 8);
    byte[] block = new byte[0];
    do {
      int length =
          Math.clamp(
              Long.highestOneBit(file.getSize() / 4),
              MIN_REQUEST_COUNT * PAGE_BYTES,
              MAX_WRITE_BYTES);
      if (block.length != length) {
        block = new byte[length];
        random.nextBytes(block);
      }
      file.append(block, account);
    } while (file.getSize() < maxBytes && clock.getNanoTime() < deadlineNanos);
  }

  /** Queues all reads at once, and returns the seconds per read of those that finish in time. */
  private double timeReads(DiskFile file, LongStream positions, int length) {
    byte[] destination = new byte[length];
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    List<CompletableFuture<Long>> times = new ArrayList<>();
    for (long position : positions.toArray()) {
      reads.add(file.readAsync(List.of(new FileSpan(position, 0, length)), destination, account));
      times.add(reads.getLast().thenApply(_ -> clock.getNanoTime()));
    }
    var _ = Futures.awaitQuietly(times, PHASE_DURATION);
    Futures.awaitAll(times.subList(0, MIN_REQUEST_COUNT));
    long[] timesNanos =
        times.stream().takeWhile(CompletableFuture::isDone).mapToLong(Futures::await).toArray();
    reads.forEach(read -> read.cancel(false));
    return findSecondsPerRequest(timesNanos);
  }
}
