package dev.trivet.catalog;

import java.util.Comparator;

/** What finds values in an {@link IndexedMap}: their relationship to the object with {@code id}. */
record IndexKey(Kind kind, long id) implements Comparable<IndexKey> {
  static final IndexKey ADMINISTRATORS = new IndexKey(Kind.ADMINISTRATOR, ObjectIds.NONE);

  private static final Comparator<IndexKey> ORDER =
      Comparator.comparing(IndexKey::kind).thenComparingLong(IndexKey::id);

  enum Kind {
    /** The value is that object. */
    OBJECT,
    /** The relation or the default privileges are in that schema. */
    SCHEMA,
    /** The relation's query names that relation. */
    INPUT,
    /** The table has a foreign key to that table. */
    REFERENCED_TABLE,
    /** That role owns the object, or occurs in its grants. */
    ROLE,
    /** The role is a direct member of that role. */
    MEMBERSHIP,
    /** The role is a superuser that can log in. */
    ADMINISTRATOR,
    /** A load of the table or history has that replica map. */
    REPLICA_MAP,
    /** The id is the earliest time up to which a release changes the history. */
    EXPIRY;

    IndexKey createKey(long id) {
      return new IndexKey(this, id);
    }
  }

  @Override
  public int compareTo(IndexKey other) {
    return ORDER.compare(this, other);
  }
}
