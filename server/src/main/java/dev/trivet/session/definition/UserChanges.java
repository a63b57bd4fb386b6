package dev.trivet.session.definition;

import dev.trivet.catalog.PasswordVerifier;
import dev.trivet.catalog.PredefinedRoles;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.ast.Statement;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** What CREATE ROLE, ALTER ROLE and DROP ROLE have in common. */
public final class UserChanges {
  private static final Pattern PASSWORD_HASH =
      Pattern.compile("md5[0-9a-f]{32}|SCRAM-SHA-256\\$.*");

  private UserChanges() {}

  static User applyOptions(User user, Statement.UserOptions options) {
    User changed =
        user.withLogin(
                options.password() == null ? user.verifier() : createVerifier(options.password()),
                Objects.requireNonNullElse(options.noLogin(), user.noLogin()))
            .withAttributes(
                Objects.requireNonNullElse(options.superuser(), user.superuser()),
                Objects.requireNonNullElse(options.noInherit(), user.noInherit()));
    Statement.TableAccess access = options.tableAccess();
    return access == null
        ? changed
        : changed.withTableAccess(
            access != Statement.TableAccess.GRANTED_ONLY,
            access == Statement.TableAccess.READ_ONLY);
  }

  public static User requireStoredRole(User role) {
    if (PredefinedRoles.containsRole(role)) {
      throw createReservedNameError(role.name());
    }
    return role;
  }

  static TrivetException createReservedNameError(String name) {
    return new TrivetException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
  }

  /** psql's {@code \password} sends a verifier, so that the password never leaves the client. */
  private static String createVerifier(String password) {
    if (password.isEmpty()) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, "the password is empty");
    }
    Optional<PasswordVerifier> verifier = PasswordVerifier.parse(password);
    if (verifier.isEmpty() && PASSWORD_HASH.matcher(password).matches()) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this password hash is not supported: give the password itself, or a SCRAM-SHA-256"
              + " verifier with a 16-byte salt and fewer than 100000 iterations");
    }
    return verifier.orElseGet(() -> PasswordVerifier.create(password)).format();
  }
}
