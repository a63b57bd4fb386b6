package dev.trivet.session;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Database;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.session.monitoring.ClusterQueries;
import dev.trivet.session.monitoring.ClusterSessions;
import dev.trivet.session.monitoring.QueryHistory;
import dev.trivet.session.monitoring.QueryLog;
import dev.trivet.session.result.Client;
import dev.trivet.session.result.DetachedClient;
import dev.trivet.session.setting.RoleLimits;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.session.setting.Settings;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The open sessions of one coordinator. Thread-safe. */
public final class SessionManager implements AutoCloseable {
  public static final String DATABASE_NAME = Database.NAME;
  public static final int MAX_SESSION_COUNT = 300;

  /** The last of the sessions, which only superusers can open. */
  public static final int RESERVED_SESSION_COUNT = 3;

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  public static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(100);
  private static final long REVOCATION_POLL_MILLIS = 500;

  /**
   * Has a coordinator that is about to stop end its sessions, so that their statements have rows.
   */
  @MessageId("session.end_sessions")
  public record EndSessions() implements Request<Boolean> {}

  private final Services services;
  private final QueryLog queryLog;
  private final QueryHistory queryHistory;
  private final ClusterQueries clusterQueries;
  private final ClusterSessions clusterSessions;
  private final Map<Integer, Session> sessions = new ConcurrentHashMap<>();
  private final SessionMemory.Pool memoryPool =
      new SessionMemory.Pool(Runtime.getRuntime().maxMemory());
  private final SecureRandom random = new SecureRandom();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, Thread.ofVirtual().name("statement-timer").factory());
  private volatile boolean draining;

  /** Starts at random, so that a process id from before a restart hardly names a new session. */
  private int sessionNumber = random.nextInt(1 << 20);

  public SessionManager(Services services) {
    this.services = services;
    queryLog = new QueryLog(services::createUniqueId);
    queryHistory = new QueryHistory(services, queryLog);
    clusterQueries = new ClusterQueries(services, queryLog);
    clusterSessions = new ClusterSessions(services, sessions);
    services.transport().register(EndSessions.class, _ -> endSessions());
    timer.setRemoveOnCancelPolicy(true);
    var _ =
        timer.scheduleWithFixedDelay(
            this::cancelRevokedStatements, 0, REVOCATION_POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  public Services getServices() {
    return services;
  }

  public QueryLog getQueryLog() {
    return queryLog;
  }

  public QueryHistory getQueryHistory() {
    return queryHistory;
  }

  public ClusterQueries getClusterQueries() {
    return clusterQueries;
  }

  public ClusterSessions getClusterSessions() {
    return clusterSessions;
  }

  public int getSessionCount() {
    return sessions.size();
  }

  public Optional<User> findUser(String userName) {
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot()) {
      return snapshot.findUser(userName);
    }
  }

  /** Opens a session unless the role or its password has changed during the authentication. */
  public Session openSession(
      User authenticatedUser,
      String databaseName,
      Map<String, String> settingValues,
      Client client) {
    Database.checkName(databaseName);
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot()) {
      Login login =
          new Login(
              authenticatedUser.name(), authenticatedUser.id(), snapshot.getState().version());
      User user = login.getUser(snapshot.getState());
      if (!user.verifier().equals(authenticatedUser.verifier())) {
        throw new TrivetException(
            SqlState.INVALID_PASSWORD,
            "the password of user \"%s\" changed during the login".formatted(user.name()));
      }
      AccessControl.ofUser(snapshot.getState(), user).checkConnect();
      services.loginGuard().checkLogin(snapshot, user);
      SequencedMap<String, String> loginValues = new LinkedHashMap<>(user.settings());
      loginValues
          .keySet()
          .removeIf(name -> RoleLimits.isLimit(SettingDefinitions.getSetting(name)));
      settingValues.forEach(loginValues::putLast);
      Settings settings =
          new Settings(
              user.name(),
              loginValues,
              roleName ->
                  login
                      .createAccess(AccessControl.States.of(snapshot.getState()), roleName, _ -> {})
                      .isSuperuser());
      settings.updateLimits(snapshot.getState().listMemberRoles(user.id()));
      return registerSession(login, user.superuser(), settings, client);
    }
  }

  /**
   * Passes {@code query} the state of a session of {@code authenticatedUser} that has no client. It
   * is not listed or counted, and its transaction is rolled back.
   */
  public <T> T runDetached(User authenticatedUser, Function<SessionState, T> query) {
    SessionState state =
        SessionState.create(
            this,
            0,
            new Login(authenticatedUser.name(), authenticatedUser.id(), 0),
            new Settings(authenticatedUser.name(), Map.of(), _ -> authenticatedUser.superuser()),
            new DetachedClient());
    try {
      return query.apply(state);
    } finally {
      state.releaseResources();
    }
  }

  /** Handles a cancel request of the protocol. A wrong {@code secretKey} has no effect. */
  public void cancelStatement(int processId, int secretKey) {
    Session session = sessions.get(processId);
    if (session != null && session.getSecretKey() == secretKey) {
      session.cancelStatement();
    }
  }

  /**
   * Refuses new sessions and transactions, and waits a limited time for the open ones to end. Ends
   * the rest.
   */
  public void drainSessions() {
    draining = true;
    var _ = awaitIdleSessions(DRAIN_TIMEOUT) || endSessions();
  }

  /** Returns whether all transactions have ended in time. */
  private boolean endSessions() {
    draining = true;
    sessions.values().stream().filter(Session::isBusy).forEach(Session::disconnectClient);
    return awaitIdleSessions(TERMINATION_TIMEOUT);
  }

  private boolean awaitIdleSessions(Duration timeout) {
    Clock clock = Clock.getSystemClock();
    long startNanos = clock.getNanoTime();
    while (sessions.values().stream().anyMatch(Session::isBusy)) {
      if (clock.getSecondsSince(startNanos) >= timeout.toSeconds()) {
        return false;
      }
      clock.sleep(DRAIN_POLL_INTERVAL);
    }
    return true;
  }

  public boolean isDraining() {
    return draining;
  }

  @Override
  public void close() {
    sessions.values().forEach(Session::terminate);
    timer.shutdownNow();
  }

  ScheduledExecutorService getTimer() {
    return timer;
  }

  SessionMemory.Pool getMemoryPool() {
    return memoryPool;
  }

  void removeSession(int processId) {
    sessions.remove(processId);
  }

  private void cancelRevokedStatements() {
    sessions.values().forEach(Session::cancelIfRevoked);
  }

  private synchronized Session registerSession(
      Login login, boolean isSuperuser, Settings settings, Client client) {
    if (draining) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "the coordinator is shutting down");
    }
    if (sessions.size() >= MAX_SESSION_COUNT - (isSuperuser ? 0 : RESERVED_SESSION_COUNT)) {
      throw new TrivetException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many clients: the limit is %d on each coordinator, and only superusers get the last %d"
              .formatted(MAX_SESSION_COUNT, RESERVED_SESSION_COUNT));
    }
    int processId = (int) services.createUniqueId(++sessionNumber);
    Session session =
        new Session(
            SessionState.create(this, processId, login, settings, client), random.nextInt());
    sessions.put(processId, session);
    return session;
  }
}
