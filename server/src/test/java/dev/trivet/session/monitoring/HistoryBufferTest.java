package dev.trivet.session.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryBufferTest {
  @Test
  void reservesRoomForAuditedEntriesAndReportsTheDroppedOnes() {
    HistoryBuffer buffer =
        new HistoryBuffer(4 * createEntry(0).estimateBytes(), count -> createEntry(-count));
    for (int id = 1; id <= 7; id++) {
      buffer.addEntry(createEntry(id), id >= 6);
    }
    assertThat(buffer.peekEntries())
        .map(entry -> entry.status().id())
        .containsExactly(1L, 2L, 3L, 6L);

    buffer.removeEntries(3);
    assertThat(buffer.peekEntries()).map(entry -> entry.status().id()).containsExactly(6L, -3L);
    buffer.removeEntries(2);
    assertThat(buffer.peekEntries()).isEmpty();
    assertThat(buffer.needsEarlyWrite()).isFalse();
  }

  private static HistoryEntry createEntry(long id) {
    return new HistoryEntry(
        new QueryStatus(id, "c", 1, "ann", "finished", 0, 0, null, null, 0, null, "SELECT", null),
        new HistoryEntry.Origin(1, null, "", null),
        null,
        null,
        null,
        false,
        HistorySeries.GENERAL,
        false);
  }
}
