package dev.trivet.coordinator.query;

import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.storage.write.LoadTarget;

/** A load to which the workers may send a query's rows, in which case its result has none. */
public interface ResultLoad {
  /** Returns a target that has no rows. Those sent to an earlier target are discarded. */
  LoadTarget beginWrite();

  /** Discards the rows that workers have sent, because the query's result has them all. */
  void discardWrite();

  /** Records that the last target has received all of the query's rows. */
  void completeWrite(LoadedRows rows);
}
