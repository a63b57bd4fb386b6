package dev.trivet.session.monitoring;

import dev.trivet.catalog.AccessControl;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.session.Services;
import dev.trivet.session.Session;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists and signals the sessions of all coordinators. */
public final class ClusterSessions {
  /** What one session can do to another, with the SQL function that does it. */
  public enum Signal {
    CANCEL("pg_cancel_backend"),
    TERMINATE("pg_terminate_backend");

    private final String functionName;

    Signal(String functionName) {
      this.functionName = functionName;
    }

    public static Optional<Signal> findByFunction(String name) {
      return Stream.of(values()).filter(signal -> signal.functionName.equals(name)).findAny();
    }
  }

  @MessageId("session.list_sessions")
  record ListSessions() implements Request<List<SessionActivity>> {}

  @MessageId("session.find_session")
  record FindSession(int processId) implements Request<@Nullable SessionActivity> {}

  /** The reply is whether {@code userId} has such a session. */
  @MessageId("session.signal_session")
  record SignalSession(int processId, long userId, Signal signal) implements Request<Boolean> {}

  private final CoordinatorRequests requests;
  private final Map<Integer, Session> localSessions;

  /** {@code localSessions} is a thread-safe view of this coordinator's sessions, by process id. */
  public ClusterSessions(Services services, Map<Integer, Session> localSessions) {
    this.localSessions = localSessions;
    requests = new CoordinatorRequests(services);
    services.transport().register(ListSessions.class, _ -> listLocalSessions());
    services
        .transport()
        .register(FindSession.class, request -> findLocalActivity(request.processId).orElse(null));
    services.transport().register(SignalSession.class, this::signalLocalSession);
  }

  /** Returns whether the session exists. Throws if its coordinator does not answer. */
  public boolean signalSession(AccessControl access, int processId, Signal signal) {
    SessionActivity target = requests.callOwner(processId, new FindSession(processId));
    if (target == null) {
      return false;
    }
    access.checkSignal(target.userId(), signal.functionName);
    return Boolean.TRUE.equals(
        requests.callOwner(processId, new SignalSession(processId, target.userId(), signal)));
  }

  /** Returns the sessions of the coordinators that answer in time. */
  Stream<SessionActivity> listSessions() {
    return requests.requestLists(new ListSessions(), _ -> listLocalSessions(), _ -> {});
  }

  private List<SessionActivity> listLocalSessions() {
    return localSessions.values().stream()
        .flatMap(session -> session.findActivity().stream())
        .toList();
  }

  private Optional<SessionActivity> findLocalActivity(int processId) {
    return Optional.ofNullable(localSessions.get(processId)).flatMap(Session::findActivity);
  }

  private boolean signalLocalSession(SignalSession request) {
    Session session = localSessions.get(request.processId);
    if (session == null
        || session.findActivity().filter(target -> target.userId() == request.userId).isEmpty()) {
      return false;
    }
    switch (request.signal) {
      case CANCEL -> session.cancelStatement();
      case TERMINATE -> session.disconnectClient();
    }
    return true;
  }
}
