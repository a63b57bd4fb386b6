package dev.trivet.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.coordinator.query.AdmissionQueue.Ticket;
import dev.trivet.io.Clock;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private final AdmissionQueue queue = new AdmissionQueue(Clock.getSystemClock());

  @Test
  void admitsTheShortestWaitingQueryWhenMemoryIsReleased() {
    Ticket running = queue.enqueue(5, 1);
    Ticket longQuery = queue.enqueue(0.6, 100_000);
    Ticket shortQuery = queue.enqueue(0.6, 1);
    assertThat(running.isAdmitted()).isTrue();
    assertThat(shortQuery.isAdmitted()).isFalse();
    running.close();
    assertThat(shortQuery.isAdmitted()).isTrue();
    assertThat(longQuery.isAdmitted()).isFalse();
    shortQuery.close();
    assertThat(longQuery.isAdmitted()).isTrue();
  }

  @Test
  void refusesQueriesPastTheQueueLengthUntilOneIsCanceled() {
    queue.enqueue(1, 1);
    for (int i = 1; i < AdmissionQueue.MAX_QUEUE_LENGTH; i++) {
      queue.enqueue(1, 1);
    }
    Ticket last = queue.enqueue(1, 1);
    assertThatThrownBy(() -> queue.enqueue(1, 1)).hasMessageContaining("queue is full");
    last.close();
    assertThat(queue.enqueue(1, 1).isAdmitted()).isFalse();
  }
}
