package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Permission;
import dev.trivet.catalog.RelationName;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Schemas;
import java.util.function.Predicate;

/** Stages a transaction's changes of schemas, owners and privileges, with their preconditions. */
public record AccessChanges(Transaction transaction) {
  /** Fails the commit if {@code permission}, which the current statement has, is revoked. */
  public void requirePermission(Permission permission) {
    transaction.getReadSet().requirePermission(permission);
  }

  /**
   * Returns whether {@code permission} was revoked between the statement's snapshot and {@code
   * latest}.
   */
  public boolean isRevoked(Permission permission, CatalogState latest) {
    return transaction
        .getReadSet()
        .findPermission(permission)
        .filter(retained -> retained.isRevoked(latest))
        .isPresent();
  }

  /** Fails the commit if the role is altered, or replaced by another of its name. */
  public void requireRole(String name) {
    transaction.getReadSet().requireUser(name);
  }

  public void createSchema(String name, Schema schema) {
    requireRole(schema.acl().owner());
    transaction.stageChange(new Change.CreateSchema(name, schema));
  }

  /** Drops a schema whose relations the transaction has dropped. */
  public void dropSchema(String name) {
    requireAcl(CatalogObject.ofSchema(name));
    transaction.stageChange(new Change.DropSchema(name));
  }

  /** Enters a relation that the transaction has just created or moved in its schema. */
  public void addMember(RelationName name, Acl acl) {
    transaction.stageChange(
        new Change.PutMember(name.getKey(), new Schemas.Member(name.schema(), acl)));
  }

  /** Fails the commit if the object's owner or privileges change. */
  public void requireAcl(CatalogObject object) {
    transaction.getReadSet().requireAcl(object);
  }

  /**
   * Replaces {@code previous}. A role that gains an entry must not be replaced by one of its name.
   */
  public void setAcl(CatalogObject object, Acl previous, Acl acl) {
    requireAcl(object);
    acl.getRoleNames().stream()
        .filter(Predicate.not(previous.getRoleNames()::contains))
        .forEach(this::requireRole);
    transaction.stageChange(new Change.SetAcl(object, acl));
  }
}
