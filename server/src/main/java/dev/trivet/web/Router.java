package dev.trivet.web;

import static java.net.HttpURLConnection.HTTP_BAD_GATEWAY;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.CommitRecorder;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.session.Services;
import dev.trivet.session.SessionManager;
import dev.trivet.session.monitoring.ClusterQueries;
import dev.trivet.session.monitoring.ClusterQueries.Requester;
import dev.trivet.session.monitoring.CoordinatorRequests;
import dev.trivet.session.monitoring.WorkerSample;
import dev.trivet.session.statement.DetachedQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Authenticates each request and maps it to its response. */
final class Router implements HttpHandler {
  /** A restarted coordinator reuses ids, so the page also names the start time of its query. */
  private static final Pattern QUERY_REQUEST =
      Pattern.compile(
          "(?<method>GET|DELETE) /api/queries/(?<id>\\d{1,18})(-(?<startMicros>\\d{1,18}))?");

  private static final int HTTP_TOO_MANY_REQUESTS = 429;
  private static final Response NOT_FOUND = Response.ofText(HTTP_NOT_FOUND, "not found");

  private static final int MAX_LISTED_TEXT_LENGTH = 300;
  private static final String DATA_EXCEPTION_CLASS = "22";
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(60);

  /** Well within Prometheus's default scrape timeout of 10 s. */
  private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(4);

  /** The reply is null if the requester can see no such query. */
  @MessageId("web.get_query_detail")
  record GetQueryDetail(Requester requester, long queryId)
      implements Request<@Nullable QueryDetail> {}

  private final SessionManager sessions;
  private final ClusterQueries queries;
  private final Authenticator authenticator;

  Router(SessionManager sessions) {
    this.sessions = sessions;
    queries = sessions.getClusterQueries();
    authenticator =
        new Authenticator(
            sessions.getServices().catalog(),
            sessions.getServices().loginGuard(),
            sessions.getQueryHistory());
    sessions
        .getServices()
        .transport()
        .register(
            GetQueryDetail.class,
            request ->
                queries
                    .findLocalQuery(request.requester(), request.queryId())
                    .map(query -> QueryDetail.of(query, request.requester().superuser()))
                    .orElse(null));
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      routeRequest(exchange).sendTo(exchange);
    }
  }

  private Response routeRequest(HttpExchange exchange) {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    try {
      return switch (request) {
        case "GET /health" -> Response.ofText(HTTP_OK, "alive");
        case "GET /ready" ->
            Futures.await(Futures.supplyAsync(this::isReady), QUORUM_TIMEOUT)
                ? Response.ofText(HTTP_OK, "ready")
                : Response.ofText(HTTP_UNAVAILABLE, "not ready");
        case "GET /metrics" -> scrapeMetrics(exchange);
        case "GET /api/queries" -> listQueries(exchange);
        case "GET /api/history" -> searchHistory(exchange);
        default -> routeAuthenticated(request, authenticator.authenticateUser(exchange));
      };
    } catch (TrivetException error) {
      int status =
          switch (error.getSqlState()) {
            case INVALID_PASSWORD -> HTTP_UNAUTHORIZED;
            case INSUFFICIENT_PRIVILEGE -> HTTP_FORBIDDEN;
            case TOO_MANY_CONNECTIONS -> HTTP_TOO_MANY_REQUESTS;
            default ->
                error.getSqlState().getCode().startsWith(DATA_EXCEPTION_CLASS)
                    ? HTTP_BAD_REQUEST
                    : HTTP_UNAVAILABLE;
          };
      return Response.ofText(status, error.getMessage());
    }
  }

  /** A scraper outlasts the quorum, because an outage needs the metrics most. */
  private Response scrapeMetrics(HttpExchange exchange) {
    Services services = sessions.getServices();
    TrivetException quorumError = null;
    try {
      Futures.await(
          Futures.supplyAsync(() -> authenticator.authenticateScraper(exchange)), QUORUM_TIMEOUT);
    } catch (TrivetException error) {
      if (error.getSqlState() != SqlState.CANNOT_CONNECT_NOW
          && error.getSqlState() != SqlState.CONNECTION_FAILURE) {
        throw error;
      }
      quorumError = error;
    }
    Metrics metrics = new Metrics(sessions, quorumError == null);
    if (quorumError == null && services.loginGuard().hasLease()) {
      return metrics.scrapeAll();
    }
    CatalogState state = services.catalog().getLocalState();
    User user = authenticator.findConfirmedUser(exchange, state).orElse(null);
    if (user == null && quorumError != null) {
      throw quorumError;
    }
    boolean isAuthorized =
        user != null
            && (services.loginGuard().isExempt(user)
                || CommitRecorder.containsRecordedCommits(services.transport(), state));
    return isAuthorized ? metrics.scrapeAll() : metrics.scrapeQuorum();
  }

  private Response routeAuthenticated(String request, User user) {
    return switch (request) {
      case "GET /" -> Response.ofResource("index.html", "text/html");
      case "GET /history" -> Response.ofResource("history.html", "text/html");
      case "GET /page.css" -> Response.ofResource("page.css", "text/css");
      case "GET /page.js",
          "GET /dom.js",
          "GET /history.js",
          "GET /workers.js",
          "GET /queries.js",
          "GET /operators.js" ->
          Response.ofResource(request.substring("GET /".length()), "text/javascript");
      case "GET /api/nodes" -> Response.ofJson(WorkerSample.sampleAll(sessions.getServices()));

      default -> routeQuery(QUERY_REQUEST.matcher(request), user);
    };
  }

  private Response listQueries(HttpExchange exchange) {
    Set<String> silentIds = new ConcurrentSkipListSet<>();
    User user = authenticator.authenticateUser(exchange);
    Response response =
        Response.ofJson(
            queries.listQueries(user, MAX_LISTED_TEXT_LENGTH, silentIds::add).reversed());
    exchange.getResponseHeaders().set("Trivet-Silent-Coordinators", String.join(" ", silentIds));
    return response;
  }

  private Response searchHistory(HttpExchange exchange) {
    User user = authenticator.authenticateUser(exchange);
    DetachedQuery query = HistorySearch.createQuery(exchange.getRequestURI().getRawQuery());
    FutureTask<Response> search =
        new FutureTask<>(() -> Response.ofJson(query.readRows(sessions, user)));
    Thread.startVirtualThread(search);
    try {
      return Futures.await(search, SEARCH_TIMEOUT);
    } finally {
      search.cancel(true);
    }
  }

  private @Nullable QueryDetail findDetail(
      Requester requester, long queryId, @Nullable String startMicros) {
    QueryDetail detail =
        new CoordinatorRequests(sessions.getServices())
            .callOwner(queryId, new GetQueryDetail(requester, queryId));
    return detail != null
            && (startMicros == null || Long.parseLong(startMicros) == detail.status().startMicros())
        ? detail
        : null;
  }

  /** Cancellation uses DELETE, which a browser does not let another site send. */
  private Response routeQuery(Matcher request, User user) {
    if (!request.matches()) {
      return NOT_FOUND;
    }
    long queryId = Long.parseLong(request.group("id"));
    String startMicros = request.group("startMicros");
    try {
      QueryDetail detail = findDetail(Requester.of(user), queryId, startMicros);
      if (detail == null) {
        // Only a user who could see the query earlier knows its start time.
        return startMicros != null
                && findDetail(new Requester(user.name(), user.id(), true), queryId, startMicros)
                    != null
            ? Response.ofText(HTTP_FORBIDDEN, "only a superuser may see this query")
            : NOT_FOUND;
      }
      if (request.group("method").equals("DELETE")) {
        queries.cancelQuery(user, queryId);
      }
      return Response.ofJson(detail);
    } catch (TrivetException error) {
      if (error.getSqlState() != SqlState.CONNECTION_FAILURE) {
        throw error;
      }
      return Response.ofText(HTTP_BAD_GATEWAY, error.getMessage());
    }
  }

  /**
   * Returns whether a new session could run a query now, which takes a quorum, a lease and the
   * workers.
   */
  private boolean isReady() {
    try (CatalogSnapshot snapshot = sessions.getServices().catalog().openSnapshot()) {
      snapshot.checkNotBehind();
      sessions.getServices().catalog().getClock().checkLocalClock();
      Placement placement = snapshot.getState().placement();
      return placement != null
          && !sessions.isDraining()
          && !sessions
              .getServices()
              .transactions()
              .getDiagnoser()
              .isCutOff(placement.nodes().size());
    } catch (TrivetException _) {
      return false;
    }
  }
}
