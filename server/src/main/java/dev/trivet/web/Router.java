package dev.trivet.web;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.PasswordVerifier;
import dev.trivet.catalog.User;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Request;
import dev.trivet.session.ClusterQueries;
import dev.trivet.session.ClusterQueries.Requester;
import dev.trivet.session.SessionManager;
import dev.trivet.session.WorkerSample;
import java.io.IOException;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Authenticates each request and maps it to its response. */
final class Router implements HttpHandler {
  private static final Pattern QUERY_REQUEST =
      Pattern.compile("(GET|DELETE) /api/queries/(\\d{1,18})");
  private static final String BASIC_PREFIX = "Basic ";
  private static final Response NOT_FOUND = Response.ofText(HTTP_NOT_FOUND, "not found");

  private static final int MAX_LISTED_TEXT_LENGTH = 300;

  /** The reply is null if the requester can see no such query. */
  record GetQueryDetail(Requester requester, long queryId)
      implements Request<@Nullable QueryDetail> {}

  private final SessionManager sessions;
  private final ClusterQueries queries;

  Router(SessionManager sessions) {
    this.sessions = sessions;
    queries = sessions.getClusterQueries();
    sessions
        .getServices()
        .transport()
        .register(
            GetQueryDetail.class,
            request ->
                queries
                    .findLocalQuery(request.requester(), request.queryId())
                    .map(QueryDetail::of)
                    .orElse(null));
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
      routeRequest(request, exchange.getRequestHeaders().getFirst("Authorization"))
          .sendTo(exchange);
    }
  }

  private Response routeRequest(String request, @Nullable String authorization) {
    return switch (request) {
      case "GET /health" -> Response.ofText(HTTP_OK, "alive");
      case "GET /ready" ->
          isReady()
              ? Response.ofText(HTTP_OK, "ready")
              : Response.ofText(HTTP_UNAVAILABLE, "not ready");
      default ->
          authenticate(authorization)
              .map(user -> routeAuthenticated(request, user))
              .orElse(Response.ofText(HTTP_UNAUTHORIZED, "log in as a SQL user"));
    };
  }

  private Response routeAuthenticated(String request, User user) {
    return switch (request) {
      case "GET /" -> Response.ofResource("index.html", "text/html");
      case "GET /page.css" -> Response.ofResource("page.css", "text/css");
      case "GET /page.js" -> Response.ofResource("page.js", "text/javascript");
      case "GET /metrics" -> new Metrics(sessions).scrape();
      case "GET /api/nodes" -> Response.ofJson(WorkerSample.sampleAll(sessions.getServices()));
      case "GET /api/queries" ->
          Response.ofJson(queries.listQueries(user, MAX_LISTED_TEXT_LENGTH).reversed());
      default -> routeQuery(QUERY_REQUEST.matcher(request), user);
    };
  }

  /** Cancellation uses DELETE, which a browser does not let another site send. */
  private Response routeQuery(Matcher request, User user) {
    if (!request.matches()) {
      return NOT_FOUND;
    }
    long queryId = Long.parseLong(request.group(2));
    try {
      if (request.group(1).equals("DELETE")) {
        queries.cancelQuery(user, queryId);
      }
      QueryDetail detail =
          queries.callOwner(queryId, new GetQueryDetail(Requester.of(user), queryId));
      return detail == null ? NOT_FOUND : Response.ofJson(detail);
    } catch (TrivetException error) {
      return Response.ofText(HTTP_UNAVAILABLE, error.getMessage());
    }
  }

  /** Returns whether a new session could run a query now, which takes a quorum. */
  private boolean isReady() {
    try (CatalogSnapshot snapshot = sessions.getServices().catalog().openSnapshot()) {
      return snapshot.getState().placement() != null && !sessions.isDraining();
    } catch (TrivetException _) {
      return false;
    }
  }

  /** Uses this coordinator's copy of the users, so that monitoring works without a quorum. */
  private Optional<User> authenticate(@Nullable String authorization) {
    if (authorization == null || !authorization.startsWith(BASIC_PREFIX)) {
      return Optional.empty();
    }
    String[] credentials;
    try {
      byte[] decoded = Base64.getDecoder().decode(authorization.substring(BASIC_PREFIX.length()));
      credentials = new String(decoded, UTF_8).split(":", 2);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
    Optional<User> user =
        Optional.ofNullable(
            sessions.getServices().catalog().getLocalState().users().get(credentials[0]));
    boolean matches =
        credentials.length == 2
            && PasswordVerifier.forLogin(credentials[0], user).matchesPassword(credentials[1]);
    return matches ? user : Optional.empty();
  }
}
