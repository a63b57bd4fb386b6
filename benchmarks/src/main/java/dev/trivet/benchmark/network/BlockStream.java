package dev.trivet.benchmark.network;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * Both directions of one connection. A frame is a type and the sender's time, which an
 * acknowledgment repeats; a block's bytes follow it. Acknowledgments queue behind blocks, as an
 * exchange's credits do.
 */
final class BlockStream {
  private static final byte BLOCK = 0;
  private static final byte ACKNOWLEDGMENT = 1;

  /** The sender has had all its blocks acknowledged, and sends no more. */
  private static final byte END = 2;

  private static final int HEADER_BYTES = Byte.BYTES + Long.BYTES;

  private final SocketChannel channel;
  private final SelectionKey key;
  private final ByteBuffer block;
  private final LongConsumer onAcknowledgment;
  private final Queue<ByteBuffer> output = new ArrayDeque<>();
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private int unreadBlockBytes;
  private int inFlightCount;
  private long receivedBlockCount;
  private boolean hasSentEnd;
  private boolean hasReceivedEnd;

  /** {@code onAcknowledgment} gets each block's round-trip time in nanoseconds. */
  BlockStream(
      SocketChannel channel, Selector selector, ByteBuffer block, LongConsumer onAcknowledgment)
      throws IOException {
    this.channel = channel;
    this.block = block;
    this.onAcknowledgment = onAcknowledgment;
    key = channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
  }

  SelectionKey getKey() {
    return key;
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  long getReceivedBlockCount() {
    return receivedBlockCount;
  }

  void queueBlock() {
    inFlightCount++;
    queueHeader(BLOCK, System.nanoTime());
    output.add(block.duplicate());
  }

  void queueEndIfIdle() {
    if (inFlightCount == 0 && !hasSentEnd) {
      hasSentEnd = true;
      queueHeader(END, 0);
    }
  }

  /** Writes what the socket accepts, and closes it once both directions have ended. */
  void writeFrames() throws IOException {
    if (!output.isEmpty()) {
      channel.write(output.toArray(ByteBuffer[]::new));
      while (!output.isEmpty() && !output.element().hasRemaining()) {
        output.remove();
      }
      key.interestOps(SelectionKey.OP_READ | (output.isEmpty() ? 0 : SelectionKey.OP_WRITE));
    }
    if (hasSentEnd && hasReceivedEnd && output.isEmpty()) {
      channel.close();
    }
  }

  void readFrames(ByteBuffer buffer) throws IOException {
    if (channel.read(buffer.clear()) < 0) {
      throw new EOFException(channel.getRemoteAddress() + " closed its connection early");
    }
    buffer.flip();
    while (buffer.hasRemaining()) {
      if (header.hasRemaining()) {
        if (!header.put(buffer.get()).hasRemaining()) {
          unreadBlockBytes = header.get(0) == BLOCK ? block.capacity() : 0;
        }
      } else {
        int skippedBytes = Math.min(unreadBlockBytes, buffer.remaining());
        buffer.position(buffer.position() + skippedBytes);
        unreadBlockBytes -= skippedBytes;
      }
      if (!header.hasRemaining() && unreadBlockBytes == 0) {
        handleFrame(header.get(0), header.getLong(1));
        header.clear();
      }
    }
  }

  private void handleFrame(byte type, long sentNanos) throws IOException {
    switch (type) {
      case BLOCK -> {
        receivedBlockCount++;
        queueHeader(ACKNOWLEDGMENT, sentNanos);
      }
      case ACKNOWLEDGMENT -> {
        inFlightCount--;
        onAcknowledgment.accept(System.nanoTime() - sentNanos);
      }
      case END -> hasReceivedEnd = true;
      default -> throw new IOException("unknown frame type " + type);
    }
  }

  private void queueHeader(byte type, long sentNanos) {
    output.add(ByteBuffer.allocate(HEADER_BYTES).put(type).putLong(sentNanos).flip());
  }
}
