package dev.trivet.io.network;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Priority;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.message.Call;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.RpcClient.EncodedRequest;
import java.net.InetSocketAddress;
import java.security.Security;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Authenticated calls and one-way messages between nodes, over one connection per peer.
 *
 * <p>A call runs at most once. A handler's {@link TrivetException} reaches the caller with its
 * SQLSTATE; CONNECTION_FAILURE means that the outcome is unknown. Calls are not ordered and have no
 * timeout of their own, but a peer that is frozen or cut off is disconnected after about 12 s.
 * Callbacks on a returned future may run on the event loop and must not block. A payload must not
 * change after it is passed in.
 */
public final class Transport implements AutoCloseable {
  /** The limit on a request or reply, with its payload. */
  public static final int MAX_FRAME_BYTES = 64 << 20;

  /** Increase it once in each release that changes any request, reply or plan. */
  static final long PROTOCOL_VERSION = 6;

  /** The receiver of one-way messages. Its methods run on I/O threads and must not block. */
  public interface MessageHandler {
    /** Returns the account to charge for a message on {@code channelId}. */
    IoAccount getAccount(long channelId);

    void onMessage(String sourceNodeId, long channelId, byte[] header, byte[] payload);
  }

  private final TransportConfig config;
  private final Link link;
  private final Network network;
  private final RpcServer server;
  private final RpcClient client;
  private final IoAccount controlAccount = new IoAccount();
  private final Map<Long, IoAccount> accounts = new ConcurrentHashMap<>();
  private volatile @Nullable MessageHandler messageHandler;

  /** Starts a transport with an unthrottled link. */
  public Transport(TransportConfig config) {
    this(config, new Link(Clock.getSystemClock(), TokenBucket.UNLIMITED));
  }

  /** Starts listening at once. A request without a handler fails with CANNOT_CONNECT_NOW. */
  public Transport(TransportConfig config, Link link) {
    this.config = config;
    this.link = link;
    network = new Network(config, link, this::dispatchFrame);
    server = new RpcServer(network);
    client = new RpcClient(network);
    if (config.listenAddress() != null) {
      network.listen(config.listenAddress());
    }
  }

  /**
   * Limits the JVM's cache of host names, which would name a replaced machine for 30 s. It takes
   * effect only before the first lookup of the process.
   */
  public static void limitLookupCache() {
    Security.setProperty("networkaddress.cache.ttl", "1");
  }

  public String getNodeId() {
    return config.nodeId();
  }

  public long getIncarnation() {
    return config.incarnation();
  }

  public Link getLink() {
    return link;
  }

  /** Returns the address on which this transport listens. */
  public InetSocketAddress getAddress() {
    return requireNonNull(network.getAddresses().get(getNodeId()), "the transport does not listen");
  }

  /** Sets where a node is dialed. A node that dialed this one is reachable without an address. */
  public void setAddress(String nodeId, InetSocketAddress address) {
    network.getAddresses().merge(nodeId, address, AddressRefresher::chooseAddress);
  }

  /** Returns false for a client, such as a loader, which only dials. */
  public boolean hasAddress(String nodeId) {
    return network.getAddresses().containsKey(nodeId);
  }

  /**
   * Sets with which node ids and incarnations a handshake succeeds, whichever side dials. {@code
   * check} runs on an event loop.
   */
  public void setPeerCheck(BiPredicate<String, Long> check) {
    network.setPeerCheck(check);
  }

  /** Sets a non-blocking listener for the node id and incarnation of each successful handshake. */
  public void setConnectListener(ObjLongConsumer<String> listener) {
    network.setConnectListener(listener);
  }

  /** Returns whether the {@linkplain #setPeerCheck check} of another node refuses this process. */
  public boolean isRefused() {
    // A refusal can arrive after the same node has connected by its own dial.
    network.getRefusingIds().removeIf(nodeId -> getPeerIncarnation(nodeId) != 0);
    return !network.getRefusingIds().isEmpty();
  }

  /** Counts a refusal that another node has reported outside a handshake. */
  public void countRefusal() {
    network.countRefusal();
  }

  /** Returns how often another node has refused this process. */
  public long getRefusalCount() {
    return network.getRefusalCount();
  }

  /** Returns the connected nodes, without clients. */
  public List<String> listConnectedNodeIds() {
    return network.getAddresses().keySet().stream()
        .filter(id -> getPeerIncarnation(id) != 0)
        .toList();
  }

  /** Returns the incarnation of a connected node, or 0. */
  public long getPeerIncarnation(String nodeId) {
    Peer peer = network.findPeer(nodeId);
    return peer == null ? 0 : peer.getIncarnation();
  }

  /**
   * Dials those of {@code nodeIds} that sort after this node. If all of them do that, the mesh is
   * complete before the first query needs it.
   */
  public void connectMesh(Collection<String> nodeIds) {
    nodeIds.stream().filter(id -> id.compareTo(getNodeId()) > 0).forEach(network::getOrDialPeer);
  }

  /** Closes the connection to a node, if there is one, and fails its outstanding calls. */
  public void disconnect(String nodeId, String reason) {
    Peer peer = network.findPeer(nodeId);
    if (peer != null) {
      network.failPeer(peer, reason);
    }
  }

  /** Adds a non-blocking listener for each broken connection and failed dial. */
  public void addDisconnectListener(BiConsumer<String, TrivetException> listener) {
    network.addDisconnectListener(listener);
  }

  /**
   * Returns the nodes whose connection has failed since {@code startNanos}, a {@link
   * System#nanoTime}. A node is listed before any call or listener sees its failure.
   */
  public List<String> listNodesLostSince(long startNanos) {
    return network.listNodesLostSince(startNanos);
  }

  /** Replaces the injected fault. */
  public void setFault(NetworkFault fault) {
    network.setFault(fault);
  }

  /** Has {@code interceptor} run before each handler, to inject a fault at an exact step. */
  public void setRequestInterceptor(Consumer<Object> interceptor) {
    server.setInterceptor(interceptor);
  }

  /** Sets the tick of {@link DeliveryTracker}, 1 s by default, from the next tick on. */
  public void setProbeInterval(Duration interval) {
    network.getProber().setInterval(interval);
  }

  /** Returns a token with which a client calls the handlers of {@link #registerForTokens}. */
  public Credential issueToken(String scope) {
    return config.credential().deriveToken(scope);
  }

  /** Gives incoming calls that carry the identifier of {@code account} that account. */
  public void addAccount(IoAccount account) {
    accounts.put(account.getId(), account);
  }

  public void removeAccount(IoAccount account) {
    accounts.remove(account.getId(), account);
  }

  /** Calls a node, which may be this one, without a charge. */
  public <R> CompletableFuture<R> call(String nodeId, Request<R> request) {
    return callEncoded(nodeId, client.encodeRequest(request));
  }

  /** Calls a node, and charges the payloads of request and reply to {@code account}. */
  public <R> CompletableFuture<Reply<R>> call(
      String nodeId, Request<R> request, byte[] payload, IoAccount account) {
    return client.call(nodeId, client.encodeRequest(request), payload, account, Reply::new);
  }

  /**
   * Calls the process that listens at a node's address, and waits. It uses a connection of its own,
   * because the session with that node id may be with another process, which has dialed this one.
   */
  public <R> R callAtAddress(String nodeId, Request<R> request, Duration timeout) {
    return callAtAddress(
        nodeId, requireNonNull(network.getAddresses().get(nodeId)), request, timeout);
  }

  /** Like {@link #callAtAddress(String, Request, Duration)}, for the given {@code address}. */
  public <R> R callAtAddress(
      String nodeId, InetSocketAddress address, Request<R> request, Duration timeout) {
    try (Transport dialer =
        new Transport(
            new TransportConfig(
                getNodeId() + "/" + UUID.randomUUID(),
                getIncarnation(),
                null,
                config.credential(),
                1,
                config.tls(),
                config.tlsRequired()))) {
      dialer.setAddress(nodeId, address);
      return Futures.await(dialer.call(nodeId, request), timeout);
    }
  }

  /** Calls each node with a request that is serialized once. The map has the order of nodeIds. */
  public <R> Map<String, CompletableFuture<R>> callAll(
      Collection<String> nodeIds, Request<R> request) {
    EncodedRequest<R> encoded = client.encodeRequest(request);
    Map<String, CompletableFuture<R>> responses = new LinkedHashMap<>();
    nodeIds.forEach(nodeId -> responses.put(nodeId, callEncoded(nodeId, encoded)));
    return responses;
  }

  /** Registers a handler that runs on a new virtual thread for each call. */
  public <R, Q extends Request<R>> void register(Class<Q> requestClass, Function<Q, R> handler) {
    registerWithPayload(requestClass, call -> new Reply<>(handler.apply(call.request())));
  }

  /** Like {@link #register}, for a request without a response. */
  public <Q extends Request<Void>> void registerAction(Class<Q> requestClass, Consumer<Q> handler) {
    registerWithPayload(
        requestClass,
        call -> {
          handler.accept(call.request());
          return Reply.ofPayload(Reply.NO_PAYLOAD);
        });
  }

  /** Like {@link #register}, with access to the payloads and the caller's identity. */
  public <R, Q extends Request<R>> void registerWithPayload(
      Class<Q> requestClass, Function<Call<Q>, Reply<R>> handler) {
    server.register(requestClass, RpcServer.Mode.VIRTUAL_THREAD, handler);
  }

  /** Like {@link #registerWithPayload}, for token holders too. Check {@link Call#tokenScope}. */
  public <R, Q extends Request<R>> void registerForTokens(
      Class<Q> requestClass, Function<Call<Q>, Reply<R>> handler) {
    server.register(requestClass, RpcServer.Mode.VIRTUAL_THREAD_WITH_TOKENS, handler);
  }

  /** Registers a non-blocking handler that answers even while all carrier threads are busy. */
  public <R, Q extends Request<R>> void registerOnEventLoop(
      Class<Q> requestClass, Function<Q, R> handler) {
    server.register(
        requestClass,
        RpcServer.Mode.EVENT_LOOP,
        call -> new Reply<>(handler.apply(call.request())));
  }

  public void setMessageHandler(MessageHandler handler) {
    messageHandler = handler;
  }

  /**
   * Verifies that the messages sent from now on arrive, until the result is closed. A message that
   * does not arrive fails its session, and {@code listener}, which must not block, learns the peer.
   */
  public MessageWatch watchMessages(BiConsumer<String, TrivetException> listener) {
    return network.getProber().openWatch(listener);
  }

  /**
   * Sends a one-way message, which is charged if it has a payload. Messages are not ordered. One is
   * lost only when its session fails. Without {@link #watchMessages}, a cut path may never fail it.
   *
   * @param onSent runs once the message has left the link's queue
   */
  public void sendMessage(
      String nodeId,
      long channelId,
      byte[] header,
      byte[] payload,
      IoAccount account,
      Runnable onSent) {
    Peer peer = network.getOrDialPeer(nodeId);
    long receivedCounts = peer.getDeliveries().getReceivedCounts();
    Frame frame = new Frame(Frame.Type.MESSAGE, channelId, receivedCounts, 0, "", header, payload);
    network.sendFrame(peer, checkSize(frame), account, onSent);
  }

  @Override
  public void close() {
    network.close();
    // After the sessions have failed, so that no queued frame is sent.
    link.close();
  }

  public int countConnections() {
    return network.countConnections();
  }

  static Frame checkSize(Frame frame) {
    if (frame.getWireBytes() > MAX_FRAME_BYTES) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of %d bytes exceeds the limit of %d bytes"
              .formatted(frame.getWireBytes(), MAX_FRAME_BYTES));
    }
    return frame;
  }

  private <R> CompletableFuture<R> callEncoded(String nodeId, EncodedRequest<R> request) {
    return client.call(
        nodeId, request, Reply.NO_PAYLOAD, controlAccount, (response, _) -> response);
  }

  private void dispatchFrame(Peer peer, Frame frame) {
    MessageHandler handler = messageHandler;
    if (frame.type() == Frame.Type.MESSAGE && handler != null && peer.getTokenScope() == null) {
      network.chargeReceivedFrame(
          peer,
          frame,
          handler.getAccount(frame.id()),
          () -> handler.onMessage(peer.getNodeId(), frame.id(), frame.body(), frame.payload()));
    } else if (frame.type() == Frame.Type.REQUEST) {
      IoAccount account = resolveAccount(frame);
      network.chargeReceivedFrame(
          peer, frame, account, () -> server.dispatchRequest(peer, frame, account));
    } else if (frame.type() == Frame.Type.REPLY
        || frame.type() == Frame.Type.FAILURE
        || frame.type() == Frame.Type.RESEND) {
      peer.completeCall(frame);
    } else {
      network.failPeer(peer, "it sent an unexpected " + frame.type() + " frame");
    }
  }

  private IoAccount resolveAccount(Frame request) {
    IoAccount account = request.context() == 0 ? null : accounts.get(request.context());
    if (account == null) {
      account = new IoAccount(request.context());
      account.setPriority(Priority.decode(request.encodedPriority()));
    }
    return account;
  }
}
