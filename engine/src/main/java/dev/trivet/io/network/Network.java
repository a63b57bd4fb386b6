package dev.trivet.io.network;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.TokenBucket;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A transport's sockets and sessions: listens, dials on demand, and charges frames to the link. */
final class Network implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private static final int ACCEPT_BACKLOG = 1024;

  private final TransportConfig config;
  private final Link link;
  private final BiConsumer<Peer, Frame> frameHandler;
  private final EventLoopGroup eventLoops;
  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final List<BiConsumer<String, TrivetException>> disconnectListeners =
      new CopyOnWriteArrayList<>();
  private final AddressRefresher addressRefresher = new AddressRefresher(addresses);
  private final DuplicateNodeGuard duplicates = new DuplicateNodeGuard();
  private final Set<String> refusingIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong refusalCount = new AtomicLong();
  private volatile BiPredicate<String, Long> peerCheck = (_, _) -> true;
  private volatile ObjLongConsumer<String> connectListener = (_, _) -> {};
  private final FaultyWire wire;
  private final WakeupModerator moderator;
  private final DeliveryProber prober;
  private final Map<String, Long> disconnectNanos = new ConcurrentHashMap<>();
  private volatile @Nullable Channel acceptor;
  private volatile boolean closed;

  Network(TransportConfig config, Link link, BiConsumer<Peer, Frame> frameHandler) {
    this.config = config;
    this.link = link;
    this.frameHandler = frameHandler;
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            config.eventLoopCount(),
            new DefaultThreadFactory("event-loop", true),
            NioIoHandler.newFactory());
    wire = new FaultyWire(link);
    EventLoop firstLoop = eventLoops.next();
    link.setTimerExecutor(firstLoop);
    moderator = new WakeupModerator(firstLoop, link);
    prober = new DeliveryProber(this, peers.values(), firstLoop);
    addDisconnectListener(prober::reportLoss);
    prober.scheduleTick();
  }

  void listen(InetSocketAddress address) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory((ChannelFactory<ServerChannel>) DirectSocketChannel.Acceptor::new)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(createInitializer(null))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new TrivetException(
          SqlState.SYSTEM_ERROR,
          "cannot listen on " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    acceptor = bound.channel();
    addresses.put(config.nodeId(), (InetSocketAddress) bound.channel().localAddress());
  }

  void setFault(NetworkFault fault) {
    wire.setFault(fault);
  }

  boolean isClosed() {
    return closed;
  }

  Link getLink() {
    return link;
  }

  List<String> listNodesLostSince(long startNanos) {
    return disconnectNanos.entrySet().stream()
        .filter(entry -> entry.getValue() - startNanos >= 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  DeliveryProber getProber() {
    return prober;
  }

  TransportConfig getConfig() {
    return config;
  }

  Map<String, InetSocketAddress> getAddresses() {
    return addresses;
  }

  void addDisconnectListener(BiConsumer<String, TrivetException> listener) {
    disconnectListeners.add(listener);
  }

  /** Counts the other nodes and clients to which a connection is open. */
  int countConnections() {
    return (int)
        peers.values().stream()
            .filter(peer -> peer.isConnected() && !peer.getNodeId().equals(config.nodeId()))
            .count();
  }

  @Nullable Peer findPeer(String nodeId) {
    return peers.get(nodeId);
  }

  /** Returns the session with a node, and dials if there is none. */
  Peer getOrDialPeer(String nodeId) {
    Peer existing = peers.get(nodeId);
    if (existing != null) {
      return existing;
    }
    Peer created = createPeer(nodeId, null);
    existing = peers.putIfAbsent(nodeId, created);
    if (existing != null) {
      return existing;
    }
    dial(created);
    return created;
  }

  void setPeerCheck(BiPredicate<String, Long> check) {
    peerCheck = check;
  }

  void setConnectListener(ObjLongConsumer<String> listener) {
    connectListener = listener;
  }

  void reportConnection(Peer peer) {
    refusingIds.remove(peer.getNodeId());
    connectListener.accept(peer.getNodeId(), peer.getIncarnation());
  }

  boolean refusesPeer(String nodeId, long incarnation) {
    return !peerCheck.test(nodeId, incarnation);
  }

  /** Returns the nodes whose check of peers has refused this process in their last handshake. */
  Set<String> getRefusingIds() {
    return refusingIds;
  }

  void recordRefusal(String nodeId) {
    countRefusal();
    refusingIds.add(nodeId);
  }

  void countRefusal() {
    refusalCount.incrementAndGet();
  }

  long getRefusalCount() {
    return refusalCount.get();
  }

  /** Returns false if {@code incarnation} is a second process of a node that is connected. */
  boolean admitNode(String nodeId, long incarnation) {
    Peer peer = peers.get(nodeId);
    return peer == null
        || !peer.isConnected()
        || peer.getIncarnation() == incarnation
        || duplicates.tryDisplace(nodeId, peer.getIncarnation(), incarnation);
  }

  /** Returns the session for an authenticated dialer, after failing any that it supersedes. */
  Peer acceptPeer(String nodeId, String scope, long remoteSessionId, long incarnation) {
    // A token holder chooses its own identifier, so it must not be able to replace a node.
    String key = scope.isEmpty() ? nodeId : "token/" + scope + "/" + nodeId;
    while (true) {
      Peer peer = peers.computeIfAbsent(key, _ -> createPeer(key, scope.isEmpty() ? null : scope));
      if (peer.bindSession(remoteSessionId, incarnation)) {
        return peer;
      }
      failPeer(peer, "it restarted or reconnected");
    }
  }

  void failPeer(Peer peer, String reason) {
    // Each loader has a new id, so entries for clients would grow without bound.
    if (peers.remove(peer.getNodeId(), peer) && getAddresses().containsKey(peer.getNodeId())) {
      disconnectNanos.put(peer.getNodeId(), System.nanoTime());
    }
    TrivetException error = peer.fail(reason);
    wire.dropFrames(peer);
    if (error != null) {
      disconnectListeners.forEach(listener -> listener.accept(peer.getNodeId(), error));
    }
  }

  /** Sends a frame, after its link time if it has a payload; then runs {@code onSent}. */
  void sendFrame(Peer peer, Frame frame, IoAccount account, Runnable onSent) {
    chargeFrame(
        link.getSendBucket(),
        peer,
        frame,
        account,
        () -> {
          peer.getDeliveries().countSentFrame(frame);
          writeFrame(peer, new SendQueue.Entry(frame, account));
          onSent.run();
        });
  }

  void receiveFrame(Peer peer, Frame frame) {
    if (frame.type() == Frame.Type.MESSAGE && config.eventLoopCount() == 1) {
      moderator.onDataFrame();
    }
    if (wire.hasFault()) {
      wire.passFrame(peer, frame, false, () -> dispatchFrame(peer, frame));
    } else {
      dispatchFrame(peer, frame);
    }
  }

  /** Runs {@code onReceived} after the frame's link time, if it has a payload. */
  void chargeReceivedFrame(Peer peer, Frame frame, IoAccount account, Runnable onReceived) {
    chargeFrame(link.getReceiveBucket(), peer, frame, account, onReceived);
  }

  /** Runs a task on the event loop of {@code channel}, unless that has been shut down. */
  void execute(Channel channel, Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      if (!closed) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    link.setTimerExecutor(null);
    closeAcceptor();
    peers.values().forEach(peer -> failPeer(peer, "the local transport is closed"));
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** A peer dials again as soon as its session ends, and should then be refused at once. */
  private void closeAcceptor() {
    Channel channel = acceptor;
    acceptor = null;
    if (channel != null) {
      channel.close().awaitUninterruptibly();
    }
  }

  /** Writes a frame without charging or counting it. */
  void writeFrame(Peer peer, Frame controlFrame) {
    writeFrame(peer, new SendQueue.Entry(controlFrame));
  }

  private void writeFrame(Peer peer, SendQueue.Entry entry) {
    link.countSentFrame(entry.frame());
    if (wire.affectsSentFrames()) {
      wire.passFrame(peer, entry.frame(), true, () -> peer.write(entry));
    } else {
      peer.write(entry);
    }
  }

  private void dispatchFrame(Peer peer, Frame frame) {
    DeliveryTracker deliveries = peer.getDeliveries();
    switch (frame.type()) {
      case PROBE ->
          writeFrame(peer, new Frame(Frame.Type.PROBE_REPLY, 0, deliveries.getReceivedCounts()));
      case PROBE_REPLY -> prober.acceptProbeReply(peer, frame);
      default -> {
        deliveries.countReceivedFrame(frame);
        frameHandler.accept(peer, frame);
      }
    }
  }

  private void chargeFrame(
      TokenBucket bucket, Peer peer, Frame frame, IoAccount account, Runnable onCompletion) {
    if (frame.hasPayload() && !peer.getNodeId().equals(config.nodeId())) {
      bucket.submit(account, frame.getWireBytes(), onCompletion);
    } else {
      onCompletion.run();
    }
  }

  private Peer createPeer(String nodeId, @Nullable String tokenScope) {
    return new Peer(nodeId, tokenScope, config.nodeId().compareTo(nodeId) > 0);
  }

  private void dial(Peer peer) {
    InetSocketAddress address = addresses.get(peer.getNodeId());
    if (address == null || closed) {
      failPeer(peer, closed ? "the local transport is closed" : "its address is unknown");
      return;
    }
    if (peer.getNodeId().equals(config.nodeId())) {
      // For a dual-stack wildcard the JDK would dial ::1, which the host may have disabled.
      boolean isWildcard = !address.isUnresolved() && address.getAddress().isAnyLocalAddress();
      connectPeer(
          peer,
          isWildcard
              ? new InetSocketAddress(InetAddress.getLoopbackAddress(), address.getPort())
              : address);
      return;
    }
    // A replaced process may still listen at the last address of the name.
    var _ =
        addressRefresher
            .refreshAddress(peer.getNodeId(), address)
            .thenRun(() -> connectPeer(peer, addresses.getOrDefault(peer.getNodeId(), address)));
  }

  private void connectPeer(Peer peer, InetSocketAddress address) {
    if (peer.isConnected() || !peer.equals(peers.get(peer.getNodeId()))) {
      return;
    }
    new Bootstrap()
        .group(eventLoops)
        .channelFactory((ChannelFactory<Channel>) DirectSocketChannel::new)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.SO_KEEPALIVE, true)
        // Lets a restarting node bind its port even if this socket took it as an ephemeral port.
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(createInitializer(peer))
        .connect(address)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                // A node that is down cannot withdraw its refusal.
                refusingIds.remove(peer.getNodeId());
                failPeer(peer, String.valueOf(connected.cause().getMessage()));
              }
            });
  }

  private ChannelInitializer<DirectSocketChannel> createInitializer(@Nullable Peer dialedPeer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(DirectSocketChannel channel) {
        FrameCodec codec = new FrameCodec();
        channel.pipeline().addLast(codec, new Connection(Network.this, channel, codec, dialedPeer));
      }
    };
  }
}
