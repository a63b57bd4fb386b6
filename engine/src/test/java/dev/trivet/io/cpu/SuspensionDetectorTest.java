package dev.trivet.io.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspensionDetectorTest {
  private static final long DELAY_NANOS = 80_000_000;

  private long explainedNanos;
  private final SuspensionDetector detector = new SuspensionDetector(() -> explainedNanos);

  @Test
  void repeatedUnexplainedDelaysAreSuspensions() {
    for (int i = 0; i < 4; i++) {
      assertThat(detector.isOftenSuspended()).isFalse();
      detector.recordTimer(DELAY_NANOS);
    }
    assertThat(detector.isOftenSuspended()).isTrue();
    for (int i = 0; i < 5; i++) {
      detector.recordTimer(0);
    }
    assertThat(detector.isOftenSuspended()).isFalse();
  }

  @Test
  void waitsForACoreOrACollectionAreNoSuspensions() {
    for (int i = 0; i < 20; i++) {
      explainedNanos += DELAY_NANOS;
      detector.recordTimer(DELAY_NANOS);
    }
    assertThat(detector.isOftenSuspended()).isFalse();
  }
}
