package dev.trivet.io.disk;

import dev.trivet.io.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Counts a disk's work, and keeps its rates current from the time that its transfers take. Time in
 * the queue does not count, so contention between queries does not lower a rate.
 */
final class DiskMeter {
  private static final double MIN_SAMPLE_SECONDS = 0.1;
  private static final double MIN_CACHED_SAMPLE_SECONDS = 0.5;

  /** The kernel reads megabytes ahead, which a shorter sample would not average out. */
  private static final double MIN_FETCHED_SAMPLE_SECONDS = 2;

  /**
   * That also moves waits between transfers, so a fitted seek must stay near the calibrated one,
   * unless the fetched bytes do not explain the sample's time.
   */
  private static final double MAX_FETCHED_SEEK_FACTOR = 3;

  /** A sample shows the device's rates only if the page cache served almost none of it. */
  private static final double MIN_FETCHED_FRACTION = 0.9;

  private static final Path THREAD_COUNTERS = Path.of("/proc/thread-self/io");
  private static final String FETCHED_BYTES_KEY = "read_bytes: ";

  private final LongSupplier fetchedBytesCounter;
  private final RecentMedian bytesPerSecond = new RecentMedian();
  private final RecentMedian seekSeconds = new RecentMedian();
  private final RecentMedian pageCacheSpeedup = new RecentMedian();

  /** The counter is per thread, and an idle disk's thread ends. */
  private long threadId;

  private long startFetchedBytes;
  private TransferSample sample = new TransferSample();
  private boolean isSampleCacheable;
  private double minSampleSeconds = MIN_SAMPLE_SECONDS;
  private DiskRates calibratedRates = DiskRates.UNMEASURED;
  private Usage usage = Usage.NONE;
  private volatile DiskRates rates = DiskRates.UNMEASURED;

  /** {@code fetchedBytesCounter} is like {@link #readFetchedBytes}. */
  DiskMeter(LongSupplier fetchedBytesCounter) {
    this.fetchedBytesCounter = fetchedBytesCounter;
    setRates(DiskRates.UNMEASURED);
  }

  /** Returns the bytes that the current thread has had fetched from devices; 0 if unknown. */
  static long readFetchedBytes() {
    try {
      return Files.readAllLines(THREAD_COUNTERS).stream()
          .filter(line -> line.startsWith(FETCHED_BYTES_KEY))
          .mapToLong(line -> Long.parseLong(line.substring(FETCHED_BYTES_KEY.length())))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }

  DiskRates getRates() {
    return rates;
  }

  synchronized void setRates(DiskRates newRates) {
    bytesPerSecond.reset(newRates.bytesPerSecond());
    seekSeconds.reset(newRates.seekSeconds());
    pageCacheSpeedup.reset(1);
    sample = new TransferSample();
    threadId = 0;
    calibratedRates = newRates;
    rates = newRates;
  }

  synchronized double getPageCacheSpeedup() {
    return pageCacheSpeedup.getValue();
  }

  synchronized Usage getUsage() {
    return usage;
  }

  synchronized void addUsage(Usage increment) {
    usage = usage.add(increment);
  }

  /** Adds a transfer of the current thread, which the page cache may have served if cacheable. */
  synchronized void addTransfer(Usage transfer, boolean isSeek, boolean isCacheable) {
    if (isCacheable != isSampleCacheable
        || (isCacheable && threadId != Thread.currentThread().threadId())) {
      startSample(isCacheable);
      return;
    }
    sample.addTransfer(transfer, isSeek);
    if (sample.getSeconds() > 0
        && Math.max(sample.getSeconds(), sample.estimateSeconds(rates)) >= minSampleSeconds) {
      evaluateSample();
    }
  }

  private void startSample(boolean isCacheable) {
    sample = new TransferSample();
    isSampleCacheable = isCacheable;
    minSampleSeconds = isCacheable ? MIN_CACHED_SAMPLE_SECONDS : MIN_SAMPLE_SECONDS;
    threadId = Thread.currentThread().threadId();
    startFetchedBytes = isCacheable ? fetchedBytesCounter.getAsLong() : 0;
  }

  private void evaluateSample() {
    long fetchedBytes = isSampleCacheable ? fetchedBytesCounter.getAsLong() - startFetchedBytes : 0;
    if (!isSampleCacheable) {
      addRates(sample.fitRates(rates));
    } else if (fetchedBytes < MIN_FETCHED_FRACTION * sample.getBytes()) {
      pageCacheSpeedup.addSample(Math.max(1, sample.estimateSeconds(rates) / sample.getSeconds()));
    } else if (minSampleSeconds < MIN_FETCHED_SAMPLE_SECONDS) {
      minSampleSeconds = MIN_FETCHED_SAMPLE_SECONDS;
      return;
    } else {
      DiskRates fitted = sample.fitRates(rates);
      // The seeks of a disk that has slowed as a whole may follow its transfers.
      double slowdown = calibratedRates.bytesPerSecond() / fitted.bytesPerSecond();
      double maxSeekSeconds =
          Math.max(
              calibratedRates.seekSeconds() * Math.max(MAX_FETCHED_SEEK_FACTOR, slowdown),
              sample.computeSeekSeconds((double) fetchedBytes, calibratedRates.bytesPerSecond()));
      double fittedSeekSeconds =
          Math.clamp(fitted.seekSeconds(), calibratedRates.seekSeconds(), maxSeekSeconds);
      DiskRates fallback = slowdown > MAX_FETCHED_SEEK_FACTOR ? fitted : rates;
      addRates(sample.deriveRates((double) fetchedBytes, fittedSeekSeconds, fallback));
    }
    startSample(isSampleCacheable);
  }

  private void addRates(DiskRates fitted) {
    bytesPerSecond.addSample(fitted.bytesPerSecond());
    seekSeconds.addSample(fitted.seekSeconds());
    pageCacheSpeedup.reset(1);
    rates = new DiskRates(bytesPerSecond.getValue(), seekSeconds.getValue());
  }
}
