package dev.trivet.io.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunTimeMeterTest {
  private static final long TIMER_LATENCY_NANOS = 300_000;

  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"100, 100", "25, 100", "10, 40", "10, 200", "50, 100"})
  void measuresADutyCycle(long runMillis, long periodMillis) {
    long periodNanos = periodMillis * 1_000_000;
    RunTimeMeter meter =
        new RunTimeMeter(
            () -> nowNanos,
            nanos -> {
              nowNanos += nanos + TIMER_LATENCY_NANOS;
              if (nowNanos % periodNanos >= runMillis * 1_000_000) {
                nowNanos = Math.ceilDiv(nowNanos, periodNanos) * periodNanos;
              }
            });
    assertThat(meter.measureRunningFraction())
        .isCloseTo((double) runMillis / periodMillis, within(0.05));
  }
}
