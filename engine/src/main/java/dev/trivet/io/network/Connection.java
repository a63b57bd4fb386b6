package dev.trivet.io.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.trivet.io.message.Reply;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One socket of a {@link Peer}, and its handshake.
 *
 * <p>The acceptor sends CHALLENGE with a nonce. The dialer answers HELLO with its own nonce, and
 * the acceptor WELCOME. Each of the two holds the sender's identity and an HMAC of that identity
 * and both nonces, so neither the secret nor a replayable proof crosses the network.
 */
final class Connection extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_BYTES = 16;
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 30;
  private static final char SCOPE_SEPARATOR = '\n';

  private static final ChannelOption<Integer> KEEPALIVE_IDLE_SECONDS =
      NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE);

  private final Network network;
  private final DirectSocketChannel channel;
  private final FrameCodec codec;
  private final boolean dialed;
  private final Future<?> handshakeTimeout;
  private final byte[] nonce = new byte[NONCE_BYTES];
  private final SendQueue sendQueue;
  private byte[] remoteNonce = Reply.NO_PAYLOAD;
  private @Nullable Peer peer;
  private Frame.@Nullable Type expectedHandshake;
  private @Nullable Integer defaultKeepaliveSeconds;
  private boolean retired;
  private String closeReason = "the connection was closed";

  /** Creates the handler of a socket that dials {@code peer}, or of an accepted one if null. */
  Connection(Network network, DirectSocketChannel channel, FrameCodec codec, @Nullable Peer peer) {
    this.network = network;
    this.channel = channel;
    this.codec = codec;
    this.peer = peer;
    sendQueue = new SendQueue(channel, network.getLink(), task -> network.execute(channel, task));
    dialed = peer != null;
    expectedHandshake = dialed ? Frame.Type.CHALLENGE : Frame.Type.HELLO;
    RANDOM.nextBytes(nonce);
    handshakeTimeout =
        channel
            .eventLoop()
            .schedule(
                () -> closeWithReason("no handshake within " + HANDSHAKE_TIMEOUT_SECONDS + " s"),
                HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  boolean isDialed() {
    return dialed;
  }

  void write(SendQueue.Entry entry) {
    sendQueue.addFrame(entry);
  }

  void write(Frame controlFrame) {
    write(new SendQueue.Entry(controlFrame));
  }

  void close() {
    network.execute(channel, () -> closeWithReason(closeReason));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!dialed) {
      Tls tls = network.getConfig().tls();
      if (tls != null) {
        write(new Frame(Frame.Type.START_TLS, 0));
        sendQueue.flushFrames();
        startTls(tls.getServerContext().newHandler(channel.alloc()));
      }
      write(new Frame(Frame.Type.CHALLENGE, Transport.PROTOCOL_VERSION, nonce, Reply.NO_PAYLOAD));
    } else if (channel.localAddress().equals(channel.remoteAddress())) {
      // A dial of an unused local port can get that port as its own, and connect to itself.
      closeWithReason("no process listens at its address");
    } else {
      // A listener that closes during the TCP handshake may send no reset. The dialer sends nothing
      // before the CHALLENGE, so only a keepalive probe reveals that.
      defaultKeepaliveSeconds = channel.config().getOption(KEEPALIVE_IDLE_SECONDS);
      channel.config().setOption(KEEPALIVE_IDLE_SECONDS, 1);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    receiveFrame(frame);
  }

  private void receiveFrame(Frame frame) {
    if (!channel.isActive()) {
      return;
    }
    if (expectedHandshake != null) {
      continueHandshake(frame);
    } else if (frame.type() != Frame.Type.RETIRE) {
      network.receiveFrame(requireNonNull(peer), frame);
    } else {
      retired = true;
      if (!requireNonNull(peer).retireConnection(this)) {
        close();
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      sendQueue.onWritable();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    sendQueue.onClose();
    handshakeTimeout.cancel(false);
    if (peer != null && !retired) {
      boolean rejected = expectedHandshake == Frame.Type.WELCOME;
      network.failPeer(peer, closeReason + (rejected ? " during authentication" : ""));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (error instanceof IOException) {
      LOG.debug("connection to {} failed", channel.remoteAddress(), error);
    } else {
      LOG.warn("closing the connection to {}: {}", channel.remoteAddress(), error.toString());
    }
    closeWithReason(String.valueOf(error.getMessage()));
  }

  private void closeWithReason(String reason) {
    closeReason = reason;
    var _ = channel.close();
  }

  private void continueHandshake(Frame frame) {
    if (network.isClosed()) {
      closeWithReason("the local transport is closed");
      return;
    }
    if (frame.type() == Frame.Type.START_TLS
        && expectedHandshake == Frame.Type.CHALLENGE
        && !usesTls()) {
      startTls(Tls.createDialerHandler(channel.alloc()));
      return;
    }
    check(usesTls() || !network.getConfig().tlsRequired(), "this node requires TLS");
    check(frame.type() == expectedHandshake, "expected " + expectedHandshake);
    check(frame.body().length == NONCE_BYTES, "the nonce has the wrong length");
    remoteNonce = frame.body();
    switch (frame.type()) {
      case CHALLENGE -> answerChallenge(frame);
      case HELLO -> acceptHello(frame);
      default -> acceptWelcome(frame);
    }
  }

  private void answerChallenge(Frame challenge) {
    check(
        challenge.id() == Transport.PROTOCOL_VERSION,
        "protocol version is " + challenge.id() + ", expected " + Transport.PROTOCOL_VERSION);
    Credential credential = network.getConfig().credential();
    String name = network.getConfig().nodeId() + SCOPE_SEPARATOR + credential.scope();
    writeIdentity(Frame.Type.HELLO, name, credential);
    expectedHandshake = Frame.Type.WELCOME;
  }

  private void acceptHello(Frame hello) {
    int separatorIndex = hello.name().indexOf(SCOPE_SEPARATOR);
    check(separatorIndex > 0, "HELLO has no node identifier");
    String scope = hello.name().substring(separatorIndex + 1);
    Credential secret = network.getConfig().credential();
    Credential credential = scope.isEmpty() ? secret : secret.deriveToken(scope);
    verifyProof(hello, credential);
    String nodeId = hello.name().substring(0, separatorIndex);
    if (scope.isEmpty() && network.refusesPeer(nodeId, hello.id())) {
      // The dialer closes the connection, or else the timeout of the handshake does.
      writeIdentity(Frame.Type.WELCOME, getRefusalName(network.getConfig().nodeId()), credential);
      return;
    }
    if (scope.isEmpty() && !network.admitNode(nodeId, hello.id())) {
      closeWithReason("another process has its node_id");
      return;
    }
    peer = network.acceptPeer(nodeId, scope, hello.context(), hello.id());
    writeIdentity(Frame.Type.WELCOME, network.getConfig().nodeId(), credential);
    finishHandshake(peer);
  }

  private void acceptWelcome(Frame welcome) {
    Peer dialedPeer = requireNonNull(peer);
    verifyProof(welcome, network.getConfig().credential());
    if (welcome.name().equals(getRefusalName(dialedPeer.getNodeId()))) {
      network.recordRefusal(dialedPeer.getNodeId());
      closeWithReason("another process has replaced this one");
      return;
    }
    check(
        welcome.name().equals(dialedPeer.getNodeId()),
        "its address belongs to node " + welcome.name());
    if (network.refusesPeer(dialedPeer.getNodeId(), welcome.id())) {
      closeWithReason("another process has replaced the one at its address");
      return;
    }
    check(dialedPeer.bindSession(welcome.context(), welcome.id()), "its session has changed");
    finishHandshake(dialedPeer);
  }

  private static String getRefusalName(String nodeId) {
    return nodeId + SCOPE_SEPARATOR + "refused";
  }

  private void finishHandshake(Peer authenticatedPeer) {
    network.reportConnection(authenticatedPeer);
    expectedHandshake = null;
    handshakeTimeout.cancel(false);
    if (defaultKeepaliveSeconds != null) {
      channel.config().setOption(KEEPALIVE_IDLE_SECONDS, defaultKeepaliveSeconds);
    }
    codec.allowLargeFrames();
    if (!usesTls()) {
      Consumer<Frame> frameHandler = this::receiveFrame;
      sendQueue.setOutput(channel.bypassPipeline(input -> codec.decodeFrames(input, frameHandler)));
    }
    authenticatedPeer.attachConnection(this);
  }

  private void writeIdentity(Frame.Type type, String name, Credential credential) {
    long incarnation = network.getConfig().incarnation();
    long sessionId = peer == null ? 0 : peer.getSessionId();
    Frame unsigned = new Frame(type, incarnation, sessionId, 0, name, nonce, Reply.NO_PAYLOAD);
    byte[] proof = computeProof(unsigned, remoteNonce, credential);
    write(new Frame(type, incarnation, sessionId, 0, name, nonce, proof));
  }

  private void verifyProof(Frame identity, Credential credential) {
    check(
        MessageDigest.isEqual(identity.payload(), computeProof(identity, nonce, credential)),
        "the proof of the cluster secret or token is wrong");
  }

  private void startTls(SslHandler handler) {
    channel.pipeline().addFirst(handler);
  }

  private boolean usesTls() {
    return channel.pipeline().get(SslHandler.class) != null;
  }

  private byte[] computeProof(Frame identity, byte[] verifierNonce, Credential credential) {
    byte[] name = identity.name().getBytes(UTF_8);
    ByteBuffer fields =
        ByteBuffer.allocate(1 + 2 * Long.BYTES + Integer.BYTES)
            .putInt(name.length)
            .put((byte) identity.type().ordinal())
            .putLong(identity.id())
            .putLong(identity.context());
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    byte[] binding = tlsHandler == null ? Reply.NO_PAYLOAD : Tls.getChannelBinding(tlsHandler);
    return credential.sign(fields.array(), verifierNonce, identity.body(), name, binding);
  }

  private static void check(boolean condition, String reason) {
    if (!condition) {
      throw new CorruptedFrameException("handshake failed: " + reason);
    }
  }
}
