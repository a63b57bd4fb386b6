package dev.trivet.catalog;

/** A namespace of relations. */
public record Schema(long id, String name, ObjectProperties properties) implements CatalogObject {
  public static final String PUBLIC_NAME = "public";

  @Override
  public ObjectKind getKind() {
    return ObjectKind.SCHEMA;
  }

  @Override
  public Schema withProperties(ObjectProperties newProperties) {
    return new Schema(id, name, newProperties);
  }
}
