package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.execution.MemoryReservation;
import org.junit.jupiter.api.Test;

class SessionMemoryTest {
  /** Each session has an allowance of 1,000 bytes, and all share 900,000. */
  private final SessionMemory.Pool pool = new SessionMemory.Pool(2_400_000);

  @Test
  void allowanceRemainsWhenOtherSessionsHoldThePool() {
    MemoryReservation largest = new SessionMemory(pool).reserveBytes(676_000, "a portal");
    assertThat(largest.tryResize(676_001)).isFalse();
    new SessionMemory(pool).reserveBytes(226_000, "a portal");

    MemoryReservation small = new SessionMemory(pool).reserveBytes(1000, "a message");
    assertThatThrownBy(() -> small.resize(1001)).hasMessageContaining("a message needs 1001 bytes");
    largest.close();
    assertThat(small.tryResize(1001)).isTrue();
  }

  @Test
  void closingASessionReleasesEachReservationOnce() {
    SessionMemory session = new SessionMemory(pool);
    MemoryReservation message = session.reserveBytes(300_000, "a message");
    session.close();
    message.close();
    assertThat(message.tryResize(300_000)).isFalse();
    assertThat(session.getSpareBytes()).isEqualTo(450_000);
  }
}
