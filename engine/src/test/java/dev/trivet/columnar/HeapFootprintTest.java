package dev.trivet.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapFootprintTest {
  @ParameterizedTest
  @CsvSource({
    "524288, 0, 524288",
    "1024, 1048576, 1024",
    "262144, 1048576, 349525",
    "524272, 1048576, 524288",
    "524288, 1048576, 1048576",
    "1048560, 1048576, 1048576",
    "1048576, 1048576, 2097152"
  })
  void chargesThePartOfARegionThatAnArrayMakesUnusable(
      long payloadBytes, long regionBytes, long expectedBytes) {
    assertThat(HeapFootprint.addRegionWaste(payloadBytes, regionBytes)).isEqualTo(expectedBytes);
  }
}
