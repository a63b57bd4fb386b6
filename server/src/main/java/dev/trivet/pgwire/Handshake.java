package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.catalog.PasswordVerifier;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.session.LoginThrottle;
import dev.trivet.session.Session;
import dev.trivet.session.SessionManager;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The start of a connection: a login that opens a session, or a cancel request.
 *
 * @param deadlineNanos the {@link System#nanoTime} at which the login stops waiting for other nodes
 */
record Handshake(
    MessageQueue queue,
    MessageWriter writer,
    SessionManager sessions,
    LoginThrottle throttle,
    InetAddress clientAddress,
    long deadlineNanos) {
  /** Returns the session of an authenticated client, or nothing if no reply is expected. */
  Optional<Session> run() {
    return switch (queue.take()) {
      case FrontendMessage.Startup startup -> logIn(startup);
      case FrontendMessage.CancelRequest(int processId, int secretKey) -> {
        sessions.cancelStatement(processId, secretKey);
        yield Optional.empty();
      }
      case FrontendMessage.Fatal(TrivetException error) -> throw error;
      default -> Optional.empty();
    };
  }

  private Optional<Session> logIn(FrontendMessage.Startup startup) {
    List<String> protocolOptions =
        startup.parameters().keySet().stream().filter(name -> name.startsWith("_pq_.")).toList();
    if (startup.minorVersion() > 0 || !protocolOptions.isEmpty()) {
      writer.sendNegotiateProtocolVersion(protocolOptions);
    }
    StartupParameters parameters = StartupParameters.parse(startup.parameters());
    User user = authenticate(parameters);
    try {
      return Optional.of(
          callWithDeadline(
              () ->
                  sessions.openSession(
                      user, parameters.databaseName(), parameters.settings(), writer),
              Session::close));
    } catch (TrivetException error) {
      throw recordFailure(parameters, error);
    }
  }

  /** Passes a result that arrives after the deadline to {@code discardResult}. */
  private <T> T callWithDeadline(Supplier<T> step, Consumer<T> discardResult) {
    CompletableFuture<T> result = Futures.supplyAsync(step);
    if (Futures.awaitQuietly(
        List.of(result), Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
      return Futures.await(result);
    }
    var _ = result.thenAccept(discardResult);
    throw new TrivetException(
        SqlState.CANNOT_CONNECT_NOW,
        ("the login has timed out: coordinator %s still waits for other nodes to confirm its"
                + " catalog and its lease; use another coordinator, or see \"trivet allow-login\"")
            .formatted(sessions.getServices().transport().getNodeId()));
  }

  /** An attempt that the throttle refuses is not recorded, so guesses cannot flood the history. */
  private TrivetException recordFailure(StartupParameters parameters, TrivetException error) {
    sessions
        .getQueryHistory()
        .recordFailedLogin(
            parameters.userName(),
            parameters.settings().getOrDefault("application_name", ""),
            clientAddress,
            error);
    return error;
  }

  private User authenticate(StartupParameters parameters) {
    String userName = parameters.userName();
    writer.sendSaslMechanism(ScramExchange.MECHANISM);
    MessageParser initialResponse = new MessageParser(Unpooled.wrappedBuffer(takeSaslResponse()));
    String mechanism = initialResponse.readString();
    if (!mechanism.equals(ScramExchange.MECHANISM)) {
      throw new TrivetException(
          SqlState.PROTOCOL_VIOLATION, "SASL mechanism \"" + mechanism + "\" was not offered");
    }
    String clientFirst = new String(initialResponse.readBytes(initialResponse.readInt()), UTF_8);
    Optional<User> user = callWithDeadline(() -> sessions.findUser(userName), _ -> {});
    ScramExchange exchange =
        new ScramExchange(PasswordVerifier.forLogin(userName, user), clientFirst);
    writer.sendSaslChallenge(exchange.getServerFirstMessage());
    Optional<String> serverFinal = exchange.verifyProof(new String(takeSaslResponse(), UTF_8));
    throttle.recordAttempt(clientAddress, userName, serverFinal.isPresent());
    if (serverFinal.isEmpty()) {
      throw recordFailure(
          parameters,
          new TrivetException(
              SqlState.INVALID_PASSWORD,
              "password authentication failed for user \"" + userName + "\""));
    }
    writer.sendSaslSuccess(serverFinal.get());
    return user.orElseThrow();
  }

  private byte[] takeSaslResponse() {
    return switch (queue.take()) {
      case FrontendMessage.SaslResponse(byte[] body) -> body;
      case FrontendMessage.Fatal(TrivetException error) -> throw error;
      default -> throw new TrivetException(SqlState.PROTOCOL_VIOLATION, "expected a SASL response");
    };
  }
}
