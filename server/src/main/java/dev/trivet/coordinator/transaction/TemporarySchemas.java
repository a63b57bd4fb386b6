package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Schema;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The temporary schemas of one coordinator's sessions. The leader drops a schema that its
 * coordinator does not list, as it aborts such a load. Thread-safe.
 */
public final class TemporarySchemas {
  private final Transactions transactions;
  private final Set<Long> activeIds = ConcurrentHashMap.newKeySet();

  TemporarySchemas(Transactions transactions) {
    this.transactions = transactions;
  }

  /**
   * Returns a schema that is not in the catalog yet. No later session gets its id, even after a
   * restart.
   */
  public Schema reserveSchema() {
    long id = ObjectIds.createId();
    activeIds.add(id);
    return Schema.createTemporary(id, transactions.getTransport().getNodeId());
  }

  /** Drops the schema if it {@code mayExist}, or leaves that to the leader. Never throws. */
  public void releaseSchema(long schemaId, boolean mayExist) {
    activeIds.remove(schemaId);
    if (mayExist) {
      transactions.commitCleanup(createDrop(List.of(schemaId)));
    }
  }

  /** Returns those of this coordinator's {@code schemaIds} whose sessions have ended. */
  public List<Long> findAbandonedIds(List<Long> schemaIds) {
    return schemaIds.stream().filter(id -> !activeIds.contains(id)).toList();
  }

  public static Change createDrop(List<Long> schemaIds) {
    return new Change.EditObjects(List.of(new ObjectEdit.DropTemporarySchemas(schemaIds)));
  }
}
