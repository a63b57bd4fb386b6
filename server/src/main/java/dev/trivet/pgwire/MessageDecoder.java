package dev.trivet.pgwire;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.SessionMemory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Splits a connection's bytes into messages and negotiates TLS. Runs on the event loop. */
final class MessageDecoder extends ByteToMessageDecoder {
  static final int MAX_UNAUTHENTICATED_MESSAGE_BYTES = 10_000;
  static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(MessageDecoder.class);
  private static final int MAX_UNRESERVED_MESSAGE_BYTES = 128 << 10;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;

  /** The first byte of a TLS handshake. No startup message is long enough to begin with it. */
  private static final byte TLS_HANDSHAKE_RECORD = 0x16;

  private static final String ALPN_PROTOCOL = "postgresql";

  private enum State {
    /** Nothing has been read. The client may begin with TLS, as with sslnegotiation=direct. */
    CONNECTED,
    /** The next message has no type byte: a startup, cancel or encryption request. */
    STARTUP,
    TYPED_MESSAGES,
    /** The framing is lost or the client has terminated. */
    DISCARDING
  }

  private final MessageQueue queue;
  private final @Nullable SslContext sslContext;
  private State state = State.CONNECTED;
  private @Nullable SslHandler directTlsHandler;
  private int encryptionRequestCount;
  private @Nullable LargeMessage largeMessage;

  /** Null until the client has authenticated. */
  private volatile @Nullable SessionMemory memory;

  MessageDecoder(MessageQueue queue, @Nullable SslContext sslContext) {
    this.queue = queue;
    this.sslContext = sslContext;
  }

  /** Raises the message size limit, once the client has authenticated. */
  void allowLargeMessages(SessionMemory sessionMemory) {
    memory = sessionMemory;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      switch (state) {
        case CONNECTED -> decodeFirstByte(context, input);
        case STARTUP -> decodeStartup(context, input);
        case TYPED_MESSAGES -> decodeTyped(input);
        case DISCARDING -> input.skipBytes(input.readableBytes());
      }
    } catch (TrivetException error) {
      state = State.DISCARDING;
      queue.add(new FrontendMessage.Fatal(error), 0);
    }
  }

  /**
   * The inherited method requests another read whenever {@link #decode} has added nothing to its
   * list, which would override the queue's pause.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    queue.markDisconnected();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // channelInactive reports the close.
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private void decodeTyped(ByteBuf input) {
    if (largeMessage != null) {
      largeMessage = largeMessage.readBody(input) ? null : largeMessage;
      return;
    }
    byte type = input.getByte(input.readerIndex());
    if (!MessageParser.isKnownType(type)) {
      throw new TrivetException(
          SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + type);
    }
    ByteBuf body = readFrame(input, 1);
    if (body == null) {
      return;
    }
    int sizeBytes = body.readableBytes();
    FrontendMessage message = MessageParser.parseMessage(type, body);
    if (message instanceof FrontendMessage.Terminate) {
      state = State.DISCARDING;
    }
    queue.add(message, sizeBytes);
  }

  private void decodeFirstByte(ChannelHandlerContext context, ByteBuf input) {
    state = State.STARTUP;
    if (input.getByte(input.readerIndex()) != TLS_HANDSHAKE_RECORD) {
      decodeStartup(context, input);
    } else if (sslContext == null) {
      closeWithoutReply(context, input, "it began with TLS, and this server has no certificate");
    } else {
      directTlsHandler = startTls(context, sslContext);
      // The handler passes nothing on before the client has answered the server's first reply.
      context.pipeline().fireChannelRead(input.readBytes(input.readableBytes()));
    }
  }

  private static SslHandler startTls(ChannelHandlerContext context, SslContext offered) {
    SslHandler handler = offered.newHandler(context.alloc());
    SSLParameters parameters = handler.engine().getSSLParameters();
    parameters.setApplicationProtocols(new String[] {ALPN_PROTOCOL});
    handler.engine().setSSLParameters(parameters);
    context.pipeline().addFirst(handler);
    return handler;
  }

  /** Such a client could not read an error message. */
  @SuppressWarnings("FutureReturnValueIgnored") // channelInactive reports the close.
  private void closeWithoutReply(ChannelHandlerContext context, ByteBuf input, String reason) {
    LOG.info("Closing the connection from {}: {}", context.channel().remoteAddress(), reason);
    state = State.DISCARDING;
    input.skipBytes(input.readableBytes());
    context.close();
  }

  private void decodeStartup(ChannelHandlerContext context, ByteBuf input) {
    // Otherwise a client of another protocol could be redirected to this port.
    if (directTlsHandler != null
        && !ALPN_PROTOCOL.equals(directTlsHandler.engine().getApplicationProtocol())) {
      closeWithoutReply(
          context, input, "it began with TLS, without the ALPN protocol " + ALPN_PROTOCOL);
      return;
    }
    ByteBuf body = readFrame(input, 0);
    if (body == null) {
      return;
    }
    MessageParser parser = new MessageParser(body);
    int code = parser.readInt();
    if (code == SSL_REQUEST || code == GSS_REQUEST) {
      negotiateEncryption(
          context, code == SSL_REQUEST && directTlsHandler == null ? sslContext : null, input);
    } else if (code == CANCEL_REQUEST) {
      state = State.DISCARDING;
      queue.add(new FrontendMessage.CancelRequest(parser.readInt(), parser.readInt()), 0);
    } else if (code >>> 16 == 3) {
      requireEncryption(context);
      state = State.TYPED_MESSAGES;
      queue.add(new FrontendMessage.Startup(code & 0xFFFF, parser.readStartupParameters()), 0);
    } else {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: the server supports 3.0"
              .formatted(code >>> 16, code & 0xFFFF));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private void negotiateEncryption(
      ChannelHandlerContext context, @Nullable SslContext offered, ByteBuf input) {
    // Plaintext that follows the request would otherwise count as sent inside the TLS session.
    if (input.isReadable()
        || (isEncrypted(context) && directTlsHandler == null)
        || ++encryptionRequestCount > 2) {
      throw new TrivetException(
          SqlState.PROTOCOL_VIOLATION, "unexpected data at an encryption request");
    }
    context.writeAndFlush(context.alloc().buffer(1).writeByte(offered == null ? 'N' : 'S'));
    if (offered != null) {
      SslHandler _ = startTls(context, offered);
    }
  }

  private void requireEncryption(ChannelHandlerContext context) {
    if (sslContext != null && !isEncrypted(context)) {
      throw new TrivetException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "this server requires TLS: connect with sslmode=require or stricter");
    }
  }

  private static boolean isEncrypted(ChannelHandlerContext context) {
    return context.pipeline().get(SslHandler.class) != null;
  }

  /**
   * Returns the body after {@code prefixBytes} and a length, or null if it is incomplete or begins
   * a {@link LargeMessage}.
   */
  private @Nullable ByteBuf readFrame(ByteBuf input, int prefixBytes) {
    if (input.readableBytes() < prefixBytes + Integer.BYTES) {
      return null;
    }
    int length = input.getInt(input.readerIndex() + prefixBytes);
    SessionMemory sessionMemory = memory;
    int maxMessageBytes =
        sessionMemory == null ? MAX_UNAUTHENTICATED_MESSAGE_BYTES : MAX_MESSAGE_BYTES;
    if (length < Integer.BYTES || length > maxMessageBytes) {
      throw new TrivetException(
          SqlState.PROTOCOL_VIOLATION,
          "invalid message length %d: the limit is %d bytes".formatted(length, maxMessageBytes));
    }
    if (sessionMemory != null && length > MAX_UNRESERVED_MESSAGE_BYTES) {
      largeMessage =
          LargeMessage.begin(
              input.readByte(), input.readInt() - Integer.BYTES, sessionMemory, queue);
      return null;
    }
    if (input.readableBytes() < prefixBytes + length) {
      return null;
    }
    return input.skipBytes(prefixBytes + Integer.BYTES).readSlice(length - Integer.BYTES);
  }
}
