package dev.trivet.io.network;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A session with one incarnation of another node. Within a session no frame is lost or repeated.
 * When a connection breaks, the session fails for good, and later traffic starts a new one.
 *
 * <p>If both nodes dial at once, the one with the greater identifier retires the connection that it
 * dialed. Frames can overtake each other then, as they also can in the link's queues.
 */
final class Peer {
  private final String nodeId;
  private final @Nullable String tokenScope;
  private final boolean yieldsConnection;
  private final long sessionId = ThreadLocalRandom.current().nextLong() | 1;
  private final Map<Long, CompletableFuture<Frame>> pendingCalls = new ConcurrentHashMap<>();
  private final List<Connection> connections = new ArrayList<>(2);
  private final List<SendQueue.Entry> backlog = new ArrayList<>();
  private final DeliveryTracker deliveries = new DeliveryTracker();
  private long remoteSessionId;
  private volatile long incarnation;
  private volatile @Nullable TrivetException failure;

  Peer(String nodeId, @Nullable String tokenScope, boolean yieldsConnection) {
    this.nodeId = nodeId;
    this.tokenScope = tokenScope;
    this.yieldsConnection = yieldsConnection;
  }

  String getNodeId() {
    return nodeId;
  }

  @Nullable String getTokenScope() {
    return tokenScope;
  }

  DeliveryTracker getDeliveries() {
    return deliveries;
  }

  long getSessionId() {
    return sessionId;
  }

  /** Returns the peer's incarnation, or 0 before the handshake. */
  long getIncarnation() {
    return incarnation;
  }

  /** Binds this session to the remote one. Returns false if it failed or is bound to another. */
  synchronized boolean bindSession(long newRemoteSessionId, long newIncarnation) {
    if (failure != null || (remoteSessionId != 0 && remoteSessionId != newRemoteSessionId)) {
      return false;
    }
    remoteSessionId = newRemoteSessionId;
    incarnation = newIncarnation;
    return true;
  }

  synchronized boolean isConnected() {
    return !connections.isEmpty();
  }

  synchronized void attachConnection(Connection connection) {
    if (failure != null) {
      connection.close();
      return;
    }
    connections.add(connection);
    if (yieldsConnection && connections.size() > 1) {
      connections.stream().filter(Connection::isDialed).findAny().ifPresent(this::retireConnection);
    }
    backlog.forEach(connections.getFirst()::write);
    backlog.clear();
  }

  /** Stops writing to {@code connection}. Returns false if that had happened already. */
  synchronized boolean retireConnection(Connection connection) {
    boolean wasActive = connections.remove(connection);
    if (wasActive) {
      connection.write(new Frame(Frame.Type.RETIRE, 0));
    }
    return wasActive;
  }

  /** Sends a frame, holds it until a connection is ready, or drops it if the session failed. */
  synchronized void write(SendQueue.Entry entry) {
    if (!connections.isEmpty()) {
      connections.getFirst().write(entry);
    } else if (failure == null) {
      backlog.add(entry);
    }
  }

  /** Returns a future for the reply to call {@code callId}, which fails with the session. */
  CompletableFuture<Frame> expectReply(long callId) {
    CompletableFuture<Frame> reply = Wait.REPLY.withPeer(nodeId).createFuture();
    pendingCalls.put(callId, reply);
    var _ = reply.whenComplete((_, _) -> pendingCalls.remove(callId));
    Futures.failIfPresent(reply, failure);
    return reply;
  }

  boolean hasPendingCalls() {
    return !pendingCalls.isEmpty();
  }

  void completeCall(Frame reply) {
    CompletableFuture<Frame> pending = pendingCalls.get(reply.id());
    if (pending != null) {
      pending.complete(reply);
    }
  }

  /** Ends the session. Returns its error, or null if it had ended already. */
  @Nullable TrivetException fail(String reason) {
    TrivetException error =
        new TrivetException(
            SqlState.CONNECTION_FAILURE, "node " + nodeId + " is unreachable: " + reason);
    List<Connection> openConnections;
    synchronized (this) {
      if (failure != null) {
        return null;
      }
      failure = error;
      openConnections = List.copyOf(connections);
      connections.clear();
      backlog.clear();
    }
    openConnections.forEach(Connection::close);
    pendingCalls.values().forEach(call -> call.completeExceptionally(error));
    return error;
  }
}
