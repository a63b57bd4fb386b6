package dev.trivet.session.monitoring;

import dev.trivet.catalog.User;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.session.Services;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Lists and cancels the queries of all coordinators. Each keeps the records of its own. */
public final class ClusterQueries {
  /** The user who asks. One who is not a superuser sees and cancels only their own queries. */
  public record Requester(String userName, long userId, boolean superuser) {
    public static Requester of(User user) {
      return new Requester(user.name(), user.id(), user.superuser());
    }
  }

  @MessageId("session.list_queries")
  record ListQueries(Requester requester, int maxTextLength)
      implements Request<List<QueryStatus>> {}

  @MessageId("session.list_operators")
  record ListOperators(Requester requester) implements Request<List<QueryOperators>> {}

  @MessageId("session.cancel_query")
  record CancelQuery(Requester requester, long queryId) implements Request<Boolean> {}

  private final CoordinatorRequests requests;
  private final QueryLog log;

  public ClusterQueries(Services services, QueryLog log) {
    requests = new CoordinatorRequests(services);
    this.log = log;
    services.transport().register(ListQueries.class, this::listLocalQueries);
    services.transport().register(ListOperators.class, this::listLocalOperators);
    services.transport().register(CancelQuery.class, this::cancelLocalQuery);
  }

  /** Returns the queries of the coordinators that answer in time, in order of their start. */
  public List<QueryStatus> listQueries(User user, int maxTextLength) {
    return listQueries(user, maxTextLength, _ -> {});
  }

  /** Also calls {@code onSilence}, on any thread, with each coordinator that does not answer. */
  public List<QueryStatus> listQueries(User user, int maxTextLength, Consumer<String> onSilence) {
    return requests
        .requestLists(
            new ListQueries(Requester.of(user), maxTextLength), this::listLocalQueries, onSilence)
        .sorted(Comparator.comparingLong(QueryStatus::startMicros))
        .toList();
  }

  /** Returns whether {@code user} can see the query. One that has ended stays as it is. */
  public boolean cancelQuery(User user, long queryId) {
    return Boolean.TRUE.equals(
        requests.callOwner(queryId, new CancelQuery(Requester.of(user), queryId)));
  }

  /** Returns a query of this coordinator, if {@code requester} may see it. */
  public Optional<QueryRecord> findLocalQuery(Requester requester, long queryId) {
    return log.getRecords().stream()
        .filter(query -> query.getId() == queryId && query.isVisibleTo(requester))
        .findAny();
  }

  /** Returns the profiles that the coordinators which answer in time have kept. */
  Stream<QueryOperators> listOperators(User user) {
    return requests.requestLists(
        new ListOperators(Requester.of(user)), this::listLocalOperators, _ -> {});
  }

  private List<QueryStatus> listLocalQueries(ListQueries request) {
    return streamVisibleQueries(request.requester())
        .map(query -> query.getStatus(request.maxTextLength()))
        .toList();
  }

  private List<QueryOperators> listLocalOperators(ListOperators request) {
    return streamVisibleQueries(request.requester())
        .map(query -> QueryOperators.of(query, request.requester().superuser()))
        .toList();
  }

  private Stream<QueryRecord> streamVisibleQueries(Requester requester) {
    return log.getRecords().stream().filter(query -> query.isVisibleTo(requester));
  }

  private boolean cancelLocalQuery(CancelQuery request) {
    Optional<QueryRecord> query = findLocalQuery(request.requester(), request.queryId());
    query.ifPresent(QueryRecord::cancel);
    return query.isPresent();
  }
}
