package dev.trivet.catalog;

/** The grants that ALTER DEFAULT PRIVILEGES has set for the future objects of {@code scope}. */
public record DefaultAcl(Scope scope, Acl acl) {
  /**
   * The objects that {@code ownerId} creates.
   *
   * @param schemaId {@link ObjectIds#NONE} for all schemas; the grants of one schema add to those
   * @param kind SCHEMA, or TABLE for all relations
   */
  public record Scope(long ownerId, long schemaId, ObjectKind kind) {
    Acl createInitialAcl() {
      return schemaId == ObjectIds.NONE ? Acl.createInitial(kind, ownerId) : Acl.EMPTY;
    }
  }
}
