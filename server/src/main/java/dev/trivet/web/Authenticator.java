package dev.trivet.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.PasswordVerifier;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.LoginGuard;
import dev.trivet.session.LoginThrottle;
import dev.trivet.session.monitoring.QueryHistory;
import java.net.InetAddress;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the HTTP Basic credentials of each request. Thread-safe. */
final class Authenticator {
  private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);
  private static final String BASIC_PREFIX = "Basic ";

  private record Credentials(InetAddress address, String userName, String password) {}

  private final Catalog catalog;
  private final LoginGuard loginGuard;
  private final QueryHistory history;
  private final LoginThrottle throttle = new LoginThrottle();

  /** Each user as of the last login that a quorum confirmed, by name. */
  private final Map<String, User> confirmedUsers = new ConcurrentHashMap<>();

  Authenticator(Catalog catalog, LoginGuard loginGuard, QueryHistory history) {
    this.loginGuard = loginGuard;
    this.history = history;
    this.catalog = catalog;
  }

  /**
   * Throws {@code INVALID_PASSWORD} for wrong credentials, {@code TOO_MANY_CONNECTIONS} after too
   * many, and {@code CANNOT_CONNECT_NOW} without a quorum: the local copy may lack a revocation.
   */
  User authenticateUser(HttpExchange exchange) {
    return authenticateUser(exchange, loginGuard::checkLogin);
  }

  /** Like {@link #authenticateUser(HttpExchange)}, but needs only a quorum, and no lease. */
  User authenticateScraper(HttpExchange exchange) {
    return authenticateUser(exchange, (_, _) -> {});
  }

  private User authenticateUser(HttpExchange exchange, BiConsumer<CatalogSnapshot, User> check) {
    Credentials credentials = readCredentials(exchange);
    throttle.checkLimit(credentials.address(), credentials.userName());
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      User user = verifyPassword(credentials, snapshot.findUser(credentials.userName()));
      AccessControl.ofUser(snapshot.getState(), user).checkConnect();
      confirmedUsers.put(user.name(), user);
      check.accept(snapshot, user);
      return user;
    }
  }

  /**
   * Returns the user if a quorum has confirmed this login to this process, and {@code state} has no
   * later change of it. Needs no quorum.
   */
  Optional<User> findConfirmedUser(HttpExchange exchange, CatalogState state) {
    Credentials credentials = readCredentials(exchange);
    return Optional.ofNullable(confirmedUsers.get(credentials.userName()))
        .filter(state.users()::containsValue)
        .filter(
            user ->
                AccessControl.ofUser(state, user).hasPrivilege(state.database(), Privilege.CONNECT))
        .map(user -> verifyPassword(credentials, Optional.of(user)));
  }

  private User verifyPassword(Credentials credentials, Optional<User> user) {
    boolean matches =
        PasswordVerifier.forLogin(credentials.userName(), user.filter(role -> !role.noLogin()))
            .matchesPassword(credentials.password());
    throttle.recordAttempt(credentials.address(), credentials.userName(), matches);
    if (!matches) {
      history.recordFailedLogin(
          credentials.userName(),
          "web",
          credentials.address(),
          new TrivetException(SqlState.INVALID_PASSWORD, "password authentication failed"));
      LOG.info(
          "Web login from {} failed for user \"{}\"",
          credentials.address().getHostAddress(),
          "%.63s".formatted(credentials.userName()).replaceAll("\\p{Cc}", " "));
      throw createLoginError();
    }
    return user.orElseThrow();
  }

  private Credentials readCredentials(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    if (header == null || !header.startsWith(BASIC_PREFIX)) {
      throw createLoginError();
    }
    try {
      byte[] decoded = Base64.getDecoder().decode(header.substring(BASIC_PREFIX.length()));
      return splitCredentials(exchange.getRemoteAddress().getAddress(), new String(decoded, UTF_8));
    } catch (IllegalArgumentException _) {
      throw createLoginError();
    }
  }

  /** A colon ends the name, but a name may have colons too, so the existing users decide. */
  private Credentials splitCredentials(InetAddress address, String text) {
    List<User> users =
        catalog.getLocalState().users().values().stream()
            .filter(user -> text.startsWith(user.name() + ":"))
            .sorted(Comparator.comparing(User::name))
            .toList();
    String name = users.isEmpty() ? text.split(":", 2)[0] : users.getFirst().name();
    for (User user : users.stream().skip(1).toList()) {
      // A wrong password counts against the first name, so its limit covers these attempts.
      throttle.checkLimit(address, users.getFirst().name());
      if (PasswordVerifier.forLogin(user.name(), Optional.of(user))
          .matchesPassword(text.substring(user.name().length() + 1))) {
        name = user.name();
      }
    }
    return new Credentials(
        address, name, text.substring(Math.min(text.length(), name.length() + 1)));
  }

  private static TrivetException createLoginError() {
    return new TrivetException(SqlState.INVALID_PASSWORD, "log in as a SQL user");
  }
}
