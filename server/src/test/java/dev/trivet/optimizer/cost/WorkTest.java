package dev.trivet.optimizer.cost;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkTest {
  @ParameterizedTest
  @CsvSource({
    "1, 2, 7.5e6, true",
    "1, 2, 35e6, false",
    "0, 0.1, 35e6, true",
    "0, 0.1, 75e6, false",
    "6, 2, 7.5e6, false",
    "1, 3, 7.5e6, false"
  })
  void compressionNeedsIdleCoresForEveryByteOfTheLink(
      double diskSeconds, double cpuSeconds, double linkBytesPerCoreSecond, boolean expected) {
    assertThat(new Work(diskSeconds, 5, 5, cpuSeconds).favorsCompression(linkBytesPerCoreSecond))
        .isEqualTo(expected);
  }
}
