package dev.trivet.io.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.io.Usage;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DiskMeterTest {
  private static final DiskRates ROTATING = new DiskRates(200e6, 0.008);
  private static final int TRANSFER_BYTES = 256 << 10;

  private final Random random = new Random(1);
  private long fetchedBytes;
  private final DiskMeter meter = new DiskMeter(() -> fetchedBytes);

  @Test
  void separatesTheSeekTimeFromTheRate() {
    meter.setRates(new DiskRates(100e6, 0.004));
    addTransfers(ROTATING, 3, true);
    assertRates(ROTATING);
  }

  @Test
  void followsAThrottledDisksSlowdownAlthoughAllRequestsSeek() {
    meter.setRates(ROTATING);
    DiskRates slow = new DiskRates(50e6, 0.032);
    for (int i = 0; i < 10; i++) {
      meter.addTransfer(
          new Usage(TRANSFER_BYTES, slow.estimateSeconds(TRANSFER_BYTES, 1)), true, false);
    }
    assertRates(slow);
  }

  @Test
  void followsASlowdownOfRequestsThatAllSeek() {
    meter.setRates(ROTATING);
    DiskRates slow = new DiskRates(50e6, 0.032);
    addTransfers(slow, 1, true);
    assertRates(slow);
  }

  @Test
  void correctsASeekTimeThatCalibrationHasUnderestimated() {
    for (double calibratedSeconds : new double[] {0, ROTATING.seekSeconds() / 50}) {
      meter.setRates(new DiskRates(ROTATING.bytesPerSecond(), calibratedSeconds));
      addTransfers(ROTATING, 6, true);
      assertRates(ROTATING);
    }
  }

  @Test
  void pageCacheHitsChangeTheSpeedupAndNotTheRates() {
    meter.setRates(ROTATING);
    addTransfers(new DiskRates(4e9, 0), Integer.MAX_VALUE, false);
    assertRates(ROTATING);
    assertThat(meter.getPageCacheSpeedup()).isCloseTo(20, withinPercentage(10));
    addTransfers(ROTATING, 3, true);
    assertThat(meter.getPageCacheSpeedup()).isEqualTo(1);
  }

  @Test
  void theKernelsReadAheadNeitherChangesTheRateNorHidesTheSeeks() {
    meter.setRates(ROTATING);
    int transfersPerFetch = 32;
    for (int i = 0; i < 10_000; i++) {
      // The kernel fetches a third more than is used, and never at the transfer that seeks.
      long bytes = i % transfersPerFetch == 1 ? 4L * transfersPerFetch * TRANSFER_BYTES / 3 : 0;
      fetchedBytes += bytes;
      double seconds = ROTATING.estimateSeconds((double) bytes, Long.signum(bytes));
      meter.addTransfer(new Usage(TRANSFER_BYTES, seconds), i % transfersPerFetch == 0, true);
    }
    assertRates(ROTATING);
  }

  private void addTransfers(DiskRates rates, int transfersPerSeek, boolean reachesDevice) {
    for (int i = 1; i <= 10_000; i++) {
      boolean isSeek = i % transfersPerSeek == 0;
      double seconds = rates.estimateSeconds(TRANSFER_BYTES, isSeek ? 1 : 0);
      fetchedBytes += reachesDevice ? TRANSFER_BYTES : 0;
      meter.addTransfer(
          new Usage(TRANSFER_BYTES, seconds * random.nextDouble(0.9, 1.1)), isSeek, true);
    }
  }

  private void assertRates(DiskRates expected) {
    assertThat(meter.getRates().bytesPerSecond())
        .isCloseTo(expected.bytesPerSecond(), withinPercentage(10));
    assertThat(meter.getRates().seekSeconds())
        .isCloseTo(expected.seekSeconds(), withinPercentage(10));
  }
}
