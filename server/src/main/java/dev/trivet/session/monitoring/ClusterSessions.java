package dev.trivet.session.monitoring;

import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.rpc.Request;
import dev.trivet.io.rpc.Transport;
import dev.trivet.pgcatalog.CatalogRow;
import dev.trivet.session.monitoring.ClusterQueries.Requester;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Lists, cancels and terminates the sessions of all coordinators. */
public final class ClusterSessions {
  /** What other threads can do with a session. */
  public interface Handle {
    SessionActivity getActivity();

    void cancelStatement();

    void terminateByAdministrator();
  }

  record ListSessions() implements Request<List<SessionActivity>> {}

  record SignalSession(Requester requester, int processId, boolean terminates)
      implements Request<Boolean> {}

  private final ClusterQueries coordinators;
  private final Map<Integer, ? extends Handle> localSessions;

  public ClusterSessions(
      Transport transport,
      ClusterQueries coordinators,
      Map<Integer, ? extends Handle> localSessions) {
    this.coordinators = coordinators;
    this.localSessions = localSessions;
    transport.register(ListSessions.class, _ -> listLocalSessions());
    transport.register(SignalSession.class, this::signalLocalSession);
  }

  /** Returns the rows of {@code pg_stat_activity}, from the coordinators that answer in time. */
  public Stream<CatalogRow> describeSessions(User user) {
    return coordinators
        .collectReplies(new ListSessions(), this::listLocalSessions)
        .map(activity -> activity.createRow(Requester.of(user)));
  }

  /** Returns false if there is no such session. It does not wait for the session to react. */
  public boolean signalSession(User user, int processId, boolean terminates) {
    return Boolean.TRUE.equals(
        coordinators.callOwner(
            processId, new SignalSession(Requester.of(user), processId, terminates)));
  }

  private List<SessionActivity> listLocalSessions() {
    return localSessions.values().stream().map(Handle::getActivity).toList();
  }

  private boolean signalLocalSession(SignalSession request) {
    Handle session = localSessions.get(request.processId);
    if (session == null) {
      return false;
    }
    if (!request.requester.canObserve(session.getActivity().login())) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be a superuser to signal another user's session " + request.processId);
    }
    if (request.terminates) {
      session.terminateByAdministrator();
    } else {
      session.cancelStatement();
    }
    return true;
  }
}
