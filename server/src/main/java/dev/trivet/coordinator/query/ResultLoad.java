package dev.trivet.coordinator.query;

import dev.trivet.columnar.MultisetHash;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.storage.write.LoadTarget;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A load to which the workers may send a query's rows, in which case its result has none. */
public non-sealed interface ResultLoad extends ResultTarget {
  /** The time between two calls of {@link #checkLimit}. */
  Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /** Returns a target that has no rows. Those sent to an earlier target are discarded. */
  LoadTarget beginWrite();

  /** Throws if the rows so far exceed a limit of the table. Called while the workers write. */
  void checkLimit();

  /** Returns null if the rows need no hashes. */
  MultisetHash.@Nullable Scheme getHashScheme();

  /** Records that the last target has received all of the query's rows. */
  void completeWrite(LoadedRows rows);
}
