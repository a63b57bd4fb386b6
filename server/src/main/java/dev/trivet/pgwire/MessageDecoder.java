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

  private enum State {
    /** The next message has no type byte: a startup, cancel or encryption request. */
    STARTUP,
    TYPED_MESSAGES,
    /** The framing is lost or the client has terminated. */
    DISCARDING
  }

  private final MessageQueue queue;
  private final @Nullable SslContext sslContext;
  private State state = State.STARTUP;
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

  private void decodeStartup(ChannelHandlerContext context, ByteBuf input) {
    ByteBuf body = readFrame(input, 0);
    if (body == null) {
      return;
    }
    MessageParser parser = new MessageParser(body);
    int code = parser.readInt();
    if (code == SSL_REQUEST || code == GSS_REQUEST) {
      negotiateEncryption(context, code == SSL_REQUEST ? sslContext : null, input);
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
    if (input.isReadable() || isEncrypted(context) || ++encryptionRequestCount > 2) {
      throw new TrivetException(
          SqlState.PROTOCOL_VIOLATION, "unexpected data at an encryption request");
    }
    context.writeAndFlush(context.alloc().buffer(1).writeByte(offered == null ? 'N' : 'S'));
    if (offered != null) {
      context.pipeline().addFirst(offered.newHandler(context.alloc()));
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
