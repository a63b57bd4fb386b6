package dev.trivet.io.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SpaceReserveTest {
  @Test
  void unfinishedAppendsCountAsUsedSpace() {
    SpaceReserve reserve = new SpaceReserve(3200, () -> OptionalLong.of(1100));

    assertThat(reserve.tryBeginAppend(1001)).isFalse();
    assertThat(reserve.tryBeginAppend(600)).isTrue();
    assertThat(reserve.tryBeginAppend(600)).isFalse();
    reserve.endAppend(600);
    assertThat(reserve.tryBeginAppend(1000)).isTrue();
  }

  @Test
  void diskThatCannotTellItsSpaceIsNotFull() {
    assertThat(new SpaceReserve(3200, OptionalLong::empty).tryBeginAppend(1 << 20)).isTrue();
  }
}
