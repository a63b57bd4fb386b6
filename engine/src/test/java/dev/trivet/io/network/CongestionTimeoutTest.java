package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CongestionTimeoutTest {
  @Test
  void onlySeveralLateRepliesExtendTheTimeoutAndOnlyForAWhile() {
    CongestionTimeout timeout = new CongestionTimeout(6);
    IntStream.of(0, 1, 1, 1, 5, 5).forEach(timeout::recordReply);
    assertThat(timeout.getTicks()).isEqualTo(6);
    IntStream.range(0, 240).forEach(_ -> timeout.recordReply(2));
    assertThat(timeout.getTicks()).isEqualTo(24);
    IntStream.range(0, 31).forEach(_ -> timeout.advanceTick());
    assertThat(timeout.getTicks()).isEqualTo(6);
  }
}
