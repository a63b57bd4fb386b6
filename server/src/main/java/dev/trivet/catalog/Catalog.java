package dev.trivet.catalog;

import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.function.Function;

/** The replicated catalog, as any coordinator reads and writes it. */
public interface Catalog {
  /**
   * Returns a snapshot that contains every entry acknowledged before the call. Throws {@code
   * CANNOT_CONNECT_NOW} without a quorum; it never returns an old version instead.
   */
  CatalogSnapshot openSnapshot();

  /**
   * Returns a snapshot that leases only the table which {@code selectTable} derives from a new one.
   */
  CatalogSnapshot openTableSnapshot(Function<CatalogSnapshot, Table> selectTable);

  /**
   * Commits {@code changes} as one entry and returns its version. Throws {@code
   * TRANSACTION_RESOLUTION_UNKNOWN} if the entry may yet commit; after any other error it has not.
   */
  long commitChanges(List<? extends Change> changes);

  /**
   * Like {@link #commitChanges}, for more changes than one entry holds. Several entries carry them,
   * and all take effect with the last. The earlier ones are discarded once the load {@code loadId}
   * no longer runs.
   */
  long commitInParts(List<? extends Change> changes, long loadId);

  /** Returns the {@link CatalogHistory id offset} of the entries that this process commits. */
  long getIdOffset();

  CatalogClock getClock();

  /** Returns this coordinator's copy, which may be behind and holds no lease. */
  CatalogState getLocalState();
}
