package dev.trivet.session.state;

import dev.trivet.catalog.CatalogState;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.TemporarySchemas;

/** A session's temporary schema. It enters the catalog with its first relation. */
public final class TemporarySchema implements AutoCloseable {
  private final TemporarySchemas registry;
  private final String name;
  private boolean mayExist;
  private boolean isUsedByTransaction;
  private boolean isCommitted;

  TemporarySchema(TemporarySchemas registry) {
    this.registry = registry;
    name = registry.reserveName();
  }

  /**
   * Throws if the leader has dropped it, or else a permanent table could take a temporary one's
   * name.
   */
  public String getName(CatalogState state) {
    if (isCommitted && !state.schemas().definitions().containsKey(name)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the session's temporary tables were dropped while its coordinator was unreachable: run DISCARD TEMP, or connect again");
    }
    return name;
  }

  public boolean mayExist() {
    return mayExist;
  }

  /** Records that the open transaction creates a relation in the schema. */
  public void recordUse() {
    mayExist = true;
    isUsedByTransaction = true;
  }

  /** Accepts that the schema no longer exists, if {@code state} lacks it. */
  public void acknowledgeLoss(CatalogState state) {
    isCommitted &= state.schemas().definitions().containsKey(name);
  }

  void endTransaction(boolean committed) {
    isCommitted |= committed && isUsedByTransaction;
    isUsedByTransaction = false;
  }

  @Override
  public void close() {
    registry.releaseName(name, mayExist);
  }
}
