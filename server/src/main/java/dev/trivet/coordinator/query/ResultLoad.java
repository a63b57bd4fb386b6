package dev.trivet.coordinator.query;

import dev.trivet.columnar.MultisetHash;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.storage.write.LoadTarget;
import org.jspecify.annotations.Nullable;

/** A load to which the workers may send a query's rows, in which case its result has none. */
public non-sealed interface ResultLoad extends ResultTarget {
  /** Returns a target that has no rows. Those sent to an earlier target are discarded. */
  LoadTarget beginWrite();

  boolean isTemporaryTable();

  /** Returns null if the rows need no hashes. */
  MultisetHash.@Nullable Scheme getHashScheme();

  /** Records that the last target has received all of the query's rows. */
  void completeWrite(LoadedRows rows);
}
