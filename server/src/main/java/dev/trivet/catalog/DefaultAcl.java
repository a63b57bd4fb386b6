package dev.trivet.catalog;

import java.util.Comparator;

/** The grants that ALTER DEFAULT PRIVILEGES has set for the future objects of {@code scope}. */
public record DefaultAcl(Scope scope, Acl acl) {
  /**
   * The objects that {@code ownerId} creates.
   *
   * @param schemaId {@link ObjectIds#NONE} for all schemas; the grants of one schema add to those
   * @param kind SCHEMA, or TABLE for all relations
   */
  public record Scope(long ownerId, long schemaId, ObjectKind kind) implements Comparable<Scope> {
    private static final Comparator<Scope> ORDER =
        Comparator.comparingLong(Scope::ownerId)
            .thenComparingLong(Scope::schemaId)
            .thenComparing(Scope::kind);

    @Override
    public int compareTo(Scope other) {
      return ORDER.compare(this, other);
    }

    Acl createInitialAcl() {
      return schemaId == ObjectIds.NONE ? Acl.createInitial(kind, ownerId) : Acl.EMPTY;
    }
  }
}
