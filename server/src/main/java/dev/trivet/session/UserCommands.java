package dev.trivet.session;

import static java.util.Objects.requireNonNullElse;

import dev.trivet.catalog.PasswordVerifier;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The statements that manage logins. They need a superuser, except to change one's own password.
 */
record UserCommands(StatementContext context) {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern PASSWORD_HASH =
      Pattern.compile("md5[0-9a-f]{32}|SCRAM-SHA-256\\$.*");

  static TrivetException createUnknownUser(String name) {
    return new TrivetException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
  }

  Result createUser(Statement.CreateUser create) {
    Transaction transaction = beginWrite("CREATE ROLE", true);
    if (context.getSnapshot().findUser(create.name()).isPresent()) {
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT, "role \"" + create.name() + "\" already exists");
    }
    User user =
        applyOptions(
            new User(create.name(), RANDOM.nextLong(1, Long.MAX_VALUE), "", false, false, false),
            create.options());
    if (user.verifier().isEmpty() && !user.noLogin()) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, "CREATE USER needs a PASSWORD");
    }
    transaction.putUser(user, false);
    return Result.ofTag("CREATE ROLE");
  }

  Result alterUser(Statement.AlterUser alter) {
    Statement.UserOptions options = alter.options();
    boolean isSelf = alter.name().equals(context.getUserName());
    boolean changesRights =
        options.readOnly() != null || options.superuser() != null || options.noLogin() != null;
    Transaction transaction = beginWrite("ALTER ROLE", !isSelf || changesRights);
    if (isSelf && Boolean.FALSE.equals(options.superuser())) {
      throw createSelfError("remove SUPERUSER from");
    }
    if (isSelf && Boolean.TRUE.equals(options.noLogin())) {
      throw createSelfError("remove LOGIN from");
    }
    User user =
        context
            .getSnapshot()
            .findUser(alter.name())
            .orElseThrow(() -> createUnknownUser(alter.name()));
    transaction.putUser(applyOptions(user, options), true);
    return Result.ofTag("ALTER ROLE");
  }

  Result dropUsers(Statement.DropUser drop) {
    Transaction transaction = beginWrite("DROP ROLE", true);
    for (String name : drop.names()) {
      if (name.equals(context.getUserName())) {
        throw createSelfError("drop");
      } else if (context.getSnapshot().findUser(name).isPresent()) {
        transaction.dropUser(name);
      } else if (!drop.ifExists()) {
        throw createUnknownUser(name);
      }
    }
    return Result.ofTag("DROP ROLE");
  }

  private Transaction beginWrite(String command, boolean needsSuperuser) {
    if (needsSuperuser) {
      context.requireSuperuser(command);
    }
    return context.beginAuthorizedWrite(command);
  }

  private static User applyOptions(User user, Statement.UserOptions options) {
    return new User(
        user.name(),
        user.id(),
        options.password() == null ? user.verifier() : createVerifier(options.password()),
        requireNonNullElse(options.superuser(), user.superuser()),
        requireNonNullElse(options.readOnly(), user.readOnly()),
        requireNonNullElse(options.noLogin(), user.noLogin()));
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

  /** The refusal keeps the cluster from losing its last superuser by accident. */
  private static TrivetException createSelfError(String action) {
    return new TrivetException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot " + action + " the current user");
  }
}
