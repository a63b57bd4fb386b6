package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.statistics.TableStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Counts the work of an entry that grows with the product of its size and an object's size: each
 * edit copies its object. The unit is an element, such as a load, and takes about 100 ns. Each
 * object has its own count, so the number of objects in a statement causes no refusal.
 *
 * <p>Only a coordinator's trial before the commit has a limit, so no replay depends on the counts.
 */
final class EntryCost {
  static final long MAX_ELEMENT_COUNT = 10_000_000;

  /** DROP OWNED and DROP SCHEMA remove any number of default privileges with one edit. */
  static final int MAX_DEFAULT_ACL_COUNT = 100_000;

  private static final int ELEMENTS_PER_GRANT = 4;
  private static final int ELEMENTS_PER_LOOKUP = 10;
  private static final int SAMPLE_BYTES_PER_ELEMENT = 32;
  private static final int SAMPLE_VALUES_PER_ELEMENT = 10;

  private final long maxElementCount;
  private final Set<Object> editedKeys = new HashSet<>();
  private final Map<Object, Long> elementCounts = new HashMap<>();
  private boolean isCounting = true;

  EntryCost(long maxElementCount) {
    this.maxElementCount = maxElementCount;
  }

  /** The first edit of each object is free, because the entry has no smaller part. */
  void countEdit(CatalogObject object) {
    if (editedKeys.add(object.id())) {
      return;
    }
    ObjectProperties properties = object.properties();
    Acl acl = properties.acl();
    long count =
        switch (object) {
          case Table table ->
              (long) table.loads().size()
                  + table.deletionLoads().size()
                  + table.layout().columns().size();
          case User user -> user.memberships().size();
          case View view -> view.dependencyIds().size();
          case Schema _, Database _ -> 0;
        };
    addElements(
        object.id(),
        count + (acl == null ? 0 : (long) ELEMENTS_PER_GRANT * acl.grants().size()),
        object.name());
  }

  void countDefaultAclEdit(DefaultAcl.Scope scope, Acl acl) {
    if (!editedKeys.add(scope)) {
      addElements(scope, (long) ELEMENTS_PER_GRANT * acl.grants().size(), "default privileges");
    }
  }

  /** Counts what adding or dropping a column copies besides {@code table}'s loads. */
  void countColumnEdit(Table table, int retainedLoadCount) {
    addElements(table.id(), retainedLoadCount, table.name());
    countSampleCopy(table, table.statistics());
  }

  void countSampleCopy(Table table, TableStatistics statistics) {
    // Only a decoded sample has a row count, so the state machine skips this.
    if (maxElementCount != Long.MAX_VALUE) {
      long valueCount = (long) statistics.decodeSample().rowCount() * statistics.types().size();
      addElements(
          table.id(),
          Math.max(
              statistics.sample().data().length / SAMPLE_BYTES_PER_ELEMENT,
              valueCount / SAMPLE_VALUES_PER_ELEMENT),
          table.name());
    }
  }

  /** Counts a search for cycles that has visited {@code visitedCount} roles, views or grants. */
  void countSearch(CatalogObject object, long visitedCount) {
    addElements(object.id(), ELEMENTS_PER_LOOKUP * visitedCount, object.name());
  }

  /** All views share one count, because each replaced one of a chain visits the same readers. */
  void countReaderSearch(View view, long readerCount) {
    addElements(ObjectKind.VIEW, ELEMENTS_PER_LOOKUP * readerCount, view.name());
  }

  /** DROP and REVOKE are never refused. */
  void runRemoval(Runnable removal) {
    isCounting = false;
    try {
      removal.run();
    } finally {
      isCounting = true;
    }
  }

  static void checkDefaultAclCount(Database before, Database after) {
    int count = after.defaultAcls().size();
    if (count > Math.max(MAX_DEFAULT_ACL_COUNT, before.defaultAcls().size())) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          ("the commit would store default privileges for %d pairs of an owner and a schema, and"
                  + " the limit is %d; omit IN SCHEMA, or revoke others")
              .formatted(count, MAX_DEFAULT_ACL_COUNT));
    }
  }

  private void addElements(Object key, long count, String objectName) {
    if (isCounting && elementCounts.merge(key, count, Long::sum) > maxElementCount) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          ("the transaction changes \"%s\" too often, and its commit would stall"
                  + " the catalog; split it into smaller transactions")
              .formatted(objectName));
    }
  }
}
