package dev.trivet.session;

import dev.trivet.coordinator.transaction.Load;
import dev.trivet.storage.LoadWriter;

/**
 * A load that still takes rows. Drivers send a batch as one INSERT for each row, and a load for
 * each would cost two catalog entries and a flush on two workers.
 */
record OpenLoad(long tableId, String label, Load load, LoadWriter writer) {
  /** Makes the rows durable, and visible to the transaction. */
  void finish() {
    writer.finish();
    load.finish(writer.getSummary());
  }
}
