package dev.trivet.catalog;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The keys of relations in a {@link CatalogState}, a {@link Precondition} and a {@link View}. They
 * are part of the stored format. Formats before 6 had only the initial schema, so there a key is
 * the relation's name.
 */
public final class RelationKeys {
  /** No name contains it. */
  private static final char SEPARATOR = '\0';

  private RelationKeys() {}

  public static String createKey(long schemaId, String name) {
    return createKey(schemaId == ObjectIds.PUBLIC_SCHEMA ? null : Long.toString(schemaId), name);
  }

  public static String createKey(@Nullable String qualifier, String name) {
    return qualifier == null ? name : qualifier + SEPARATOR + name;
  }

  public static String getName(String key) {
    return key.substring(key.indexOf(SEPARATOR) + 1);
  }

  public static Optional<String> findQualifier(String key) {
    int index = key.indexOf(SEPARATOR);
    return index < 0 ? Optional.empty() : Optional.of(key.substring(0, index));
  }

  /** Inverts {@link #createKey(long, String)}. */
  public static long getSchemaId(String key) {
    return findQualifier(key).map(Long::valueOf).orElse(ObjectIds.PUBLIC_SCHEMA);
  }
}
