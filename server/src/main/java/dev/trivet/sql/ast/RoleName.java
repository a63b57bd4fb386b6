package dev.trivet.sql.ast;

/** A role as a statement names it. */
public sealed interface RoleName {
  /** An identifier. As a grantee, {@code public} stands for every role. */
  record Named(String name) implements RoleName {}

  /** CURRENT_USER or CURRENT_ROLE. */
  record CurrentUser() implements RoleName {}

  /** SESSION_USER. */
  record SessionUser() implements RoleName {}
}
