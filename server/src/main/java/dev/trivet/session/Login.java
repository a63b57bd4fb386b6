package dev.trivet.session;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.setting.SettingDefinitions;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** The role that a session authenticated as at {@code catalogVersion}. */
public record Login(String userName, long userId, long catalogVersion) {
  /** Returns the role's rights in {@code state}, which must not be older than the login. */
  User getUser(CatalogState state) {
    checkAccess(state);
    return Objects.requireNonNull(state.users().get(userName));
  }

  /** Throws unless the user may act as {@code roleName}, a value of the setting {@code role}. */
  public AccessControl createAccess(
      AccessControl.States states, String roleName, Consumer<Precondition> commitChecks) {
    checkAccess(states.latest());
    User user = getUser(states.visible());
    User role =
        roleName.equals(SettingDefinitions.NO_ROLE)
            ? user
            : states.visible().findRole(roleName).orElse(null);
    if (role == null) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + roleName + "\" of SET ROLE does not exist");
    }
    return new AccessControl(states, user, role, commitChecks);
  }

  void checkAccess(CatalogState state) {
    Optional<TrivetException> revocation = findRevocation(state);
    if (revocation.isPresent()) {
      throw revocation.get();
    }
  }

  /** Returns the session's error if {@code state} shows that the role was dropped or disabled. */
  Optional<TrivetException> findRevocation(CatalogState state) {
    // A coordinator that copies the catalog again passes through versions before the login.
    if (state.version() < catalogVersion) {
      return Optional.empty();
    }
    User user = state.users().get(userName);
    if (user == null || user.id() != userId) {
      return Optional.of(
          new TrivetException(
              SqlState.UNDEFINED_OBJECT,
              "role \"%s\" of this session was dropped".formatted(userName)));
    }
    return user.noLogin()
        ? Optional.of(
            new TrivetException(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"%s\" is not permitted to log in".formatted(userName)))
        : Optional.empty();
  }
}
