package dev.trivet.io.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.io.ManualClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkCalibratorTest {
  /** A link whose rate is a function of the bytes that it has carried. */
  private static final class SimulatedLink implements IntToDoubleFunction {
    private final DoubleUnaryOperator rateAfterBytes;
    private double sentBytes;
    private double elapsedSeconds;

    SimulatedLink(DoubleUnaryOperator rateAfterBytes) {
      this.rateAfterBytes = rateAfterBytes;
    }

    @Override
    public double applyAsDouble(int frameCount) {
      double startSeconds = elapsedSeconds;
      for (int frame = 0; frame < frameCount; frame++) {
        elapsedSeconds += LinkCalibrator.FRAME_BYTES / rateAfterBytes.applyAsDouble(sentBytes);
        sentBytes += LinkCalibrator.FRAME_BYTES;
      }
      return elapsedSeconds - startSeconds;
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e7, 4e8, 1e10})
  void aSteadyLinkIsMeasuredWithinASecond(double rate) {
    SimulatedLink link = new SimulatedLink(_ -> rate);
    assertThat(LinkCalibrator.sampleRate(link)).isCloseTo(rate, withinPercentage(1));
    assertThat(link.elapsedSeconds).isLessThan(1);
  }

  @Test
  void aLinkThatWarmsUpOver200MegabytesIsMeasuredAtItsFinalRate() {
    SimulatedLink link = new SimulatedLink(bytes -> Math.min(450e6, 100e6 + 1.75 * bytes));
    assertThat(LinkCalibrator.sampleRate(link)).isCloseTo(450e6, withinPercentage(10));
    assertThat(link.elapsedSeconds).isLessThan(2);
  }

  @Test
  void aShapersBurstDoesNotRaiseTheRate() {
    SimulatedLink link = new SimulatedLink(bytes -> bytes < 4e6 ? 1e9 : 2e7);
    assertThat(LinkCalibrator.sampleRate(link)).isCloseTo(2e7, withinPercentage(1));
  }

  @Test
  void aRateThatAlwaysRisesEndsTheCalibration() {
    SimulatedLink link = new SimulatedLink(bytes -> 1e8 + 100 * bytes);
    assertThat(LinkCalibrator.sampleRate(link)).isPositive();
    assertThat(link.sentBytes).isLessThan(2.4e9);
  }

  /** Bug 3830. */
  @Test
  void aLargeTransferOnASlowLinkIsExtrapolated() {
    ManualClock clock = new ManualClock();
    long startNanos = clock.getNanoTime();
    double seconds =
        LinkCalibrator.timeFrames(
            1024,
            clock,
            () -> {
              clock.advance(Duration.ofMillis(50));
              return CompletableFuture.completedFuture(clock.getNanoTime());
            });
    assertThat(seconds).isCloseTo(1024 * 0.05, withinPercentage(0.1));
    assertThat(clock.getSecondsSince(startNanos)).isLessThan(3);
  }

  @Test
  void transfersThatTakeNoTimeEndTheCalibration() {
    assertThat(LinkCalibrator.sampleRate(_ -> 0)).isPositive().isFinite();
  }
}
