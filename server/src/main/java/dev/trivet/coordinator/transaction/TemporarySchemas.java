package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.Schema;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Names the temporary schemas of one coordinator's sessions. The leader drops a schema that its
 * coordinator does not know, as it aborts such a load.
 */
public final class TemporarySchemas {
  private final Transactions transactions;
  private final SecureRandom random = new SecureRandom();
  private final Set<String> activeNames = ConcurrentHashMap.newKeySet();

  TemporarySchemas(Transactions transactions) {
    this.transactions = transactions;
  }

  /** The name is random, so that no session inherits the tables of one from before a restart. */
  public String reserveName() {
    String name = Schema.TEMPORARY_PREFIX + random.nextLong(Long.MAX_VALUE);
    activeNames.add(name);
    return name;
  }

  /** Drops the schema if it {@code mayExist}, or leaves that to the leader. Never throws. */
  public void releaseName(String name, boolean mayExist) {
    activeNames.remove(name);
    if (mayExist) {
      transactions.commitCleanup(new Change.DropTemporarySchemas(List.of(name)));
    }
  }

  public List<String> findAbandonedNames(List<String> names) {
    return names.stream().filter(name -> !activeNames.contains(name)).toList();
  }
}
