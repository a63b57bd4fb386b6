package dev.trivet.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Sizing;
import org.junit.jupiter.api.Test;

class ScanBuffersTest {
  private final ScanBuffers buffers = new ScanBuffers(new Sizing(48_000_000_000L, 16));

  @Test
  void stalledScansLeaveRoomForLaterOnesAndStayNearTheBudget() {
    long totalBytes = 0;
    for (int scanCount = 1; scanCount <= 10; scanCount++) {
      long limitBytes = buffers.getLimitBytes(0, true);
      assertThat(limitBytes).isGreaterThan(buffers.getBudgetBytes() / scanCount / 4);
      buffers.changeHeldBytes(0, limitBytes);
      totalBytes += limitBytes;
    }
    assertThat(totalBytes).isLessThan(buffers.getBudgetBytes() * 7 / 5);
  }

  @Test
  void reusesFullSizeBuffers() {
    byte[] buffer = buffers.takeBuffer(buffers.getMaxLength());
    buffers.recycleBuffer(buffer);
    assertThat(buffers.takeBuffer(100).length).isLessThan(200);
    assertThat(buffers.takeBuffer(buffers.getMaxLength() - 1)).isSameAs(buffer);
  }
}
