package dev.trivet.pgwire;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.LoginThrottle;
import dev.trivet.session.Session;
import dev.trivet.session.SessionManager;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens for PostgreSQL clients and gives each connection a virtual thread. */
public final class PgServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PgServer.class);
  private static final int EVENT_LOOP_COUNT = 2;
  static final int MAX_HANDSHAKE_COUNT = 1000;
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(30);

  /** Leaves time to send an error before the connection is closed. */
  private static final Duration LOGIN_TIMEOUT = HANDSHAKE_TIMEOUT.minusSeconds(2);

  private final Duration loginTimeout;
  private final SessionManager sessions;
  private final @Nullable SslContext sslContext;
  private final LoginThrottle loginThrottle = new LoginThrottle();

  /** The connections that have not logged in yet, oldest first. */
  private final Queue<Channel> handshakes = new ArrayBlockingQueue<>(MAX_HANDSHAKE_COUNT);

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          EVENT_LOOP_COUNT, new DefaultThreadFactory("pgwire", true), NioIoHandler.newFactory());
  private final Channel listener;

  /** Starts listening. With an {@code sslContext}, clients must use TLS. */
  public PgServer(
      InetSocketAddress address, SessionManager sessions, @Nullable SslContext sslContext) {
    this(address, sessions, sslContext, LOGIN_TIMEOUT);
  }

  PgServer(
      InetSocketAddress address,
      SessionManager sessions,
      @Nullable SslContext sslContext,
      Duration loginTimeout) {
    this.loginTimeout = loginTimeout;
    this.sessions = sessions;
    this.sslContext = sslContext;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new TrivetException(
          SqlState.SYSTEM_ERROR,
          "cannot listen for SQL clients on " + address + ": " + binding.cause().getMessage(),
          binding.cause());
    }
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Closes every connection, which cancels its statement and rolls its transaction back. */
  @Override
  public void close() {
    // First, so that no connection is accepted into an event loop that is shutting down.
    listener.close().awaitUninterruptibly();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a failed close.
  private void acceptConnection(Channel channel) {
    // The oldest one gives way, so that idle connections without an account lock nobody out.
    while (!handshakes.offer(channel)) {
      Optional.ofNullable(handshakes.poll()).ifPresent(Channel::close);
    }
    MessageQueue queue = new MessageQueue(channel);
    MessageDecoder decoder = new MessageDecoder(queue, sslContext);
    channel.pipeline().addLast(decoder);
    Runnable closeChannel = channel::close;
    Future<?> timeout =
        channel.eventLoop().schedule(closeChannel, HANDSHAKE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    Thread.ofVirtual()
        .name("client-" + channel.remoteAddress())
        .start(() -> serveConnection(channel, queue, decoder, timeout));
  }

  private void serveConnection(
      Channel channel, MessageQueue queue, MessageDecoder decoder, Future<?> handshakeTimeout) {
    MessageWriter writer = new MessageWriter(new MessageBuffer(channel), queue);
    try {
      InetSocketAddress clientAddress = (InetSocketAddress) channel.remoteAddress();
      long deadlineNanos = System.nanoTime() + loginTimeout.toNanos();
      Optional<Session> login;
      try {

        login =
            new Handshake(
                    queue,
                    writer,
                    sessions,
                    loginThrottle,
                    clientAddress.getAddress(),
                    deadlineNanos)
                .run();
      } finally {
        handshakes.remove(channel);
        handshakeTimeout.cancel(false);
      }
      if (login.isPresent()) {
        try (Session session = login.get();
            DisconnectProbe _ = new DisconnectProbe(channel, queue)) {
          decoder.allowLargeMessages(session.getMemory());
          queue.setDisconnectListener(session::terminate);
          session.attachConnection(clientAddress, queue::failConnection);
          new Connection(queue, writer, session).run();
        }
      }
    } catch (RuntimeException failure) {
      TrivetException error = TrivetException.from(failure);
      if (channel.isActive()) {
        LOG.info(
            "Closing the connection from {}: {}",
            channel.remoteAddress(),
            error.getMessage().replaceAll("[\\p{Cc}\\v]", " "));
        writer.sendError("FATAL", error);
      }
    } finally {
      writer.close();
    }
  }
}
