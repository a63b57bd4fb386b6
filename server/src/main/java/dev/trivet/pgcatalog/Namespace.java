package dev.trivet.pgcatalog;

import dev.trivet.catalog.Acl;
import org.jspecify.annotations.Nullable;

/** A schema as the system tables list it. {@code acl} is null for a system schema. */
record Namespace(int oid, String name, @Nullable Acl acl) {}
