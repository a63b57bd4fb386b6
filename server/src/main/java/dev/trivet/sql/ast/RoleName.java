package dev.trivet.sql.ast;

import org.jspecify.annotations.Nullable;

/** A role as a statement names it. {@code name} is null for CURRENT_USER. */
public record RoleName(@Nullable String name) {}
