package dev.trivet.exchange;

import dev.trivet.io.message.Reply;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Queue;

/** The sending end of one edge of a {@link Relay}, whose lock guards it. */
final class RelayEdge {
  private final Messenger messenger;
  private final OversizedBlocks oversizedBlocks;
  private final Messenger.Stream stream;
  private final int window;
  private final int reserveBytes;
  private final Queue<byte[]> messages = new ArrayDeque<>(2);
  private ByteArrayOutputStream buffer = new ByteArrayOutputStream(0);
  private int openInputCount;
  private int sentCount;
  private int inFlightCount;
  private long heldBytes;
  private boolean ended;

  /** An oversized message fills the window, so its receiver returns its credit at once. */
  private boolean hasOversizedMessageInFlight;

  /** Creates an edge that may end with up to {@code reserveBytes} unconfirmed. */
  RelayEdge(
      Messenger messenger,
      OversizedBlocks oversizedBlocks,
      Messenger.Stream stream,
      int window,
      int reserveBytes) {
    this.messenger = messenger;
    this.oversizedBlocks = oversizedBlocks;
    this.stream = stream;
    this.window = window;
    this.reserveBytes = reserveBytes;
  }

  void addInput() {
    openInputCount++;
  }

  void endInput() {
    if (--openInputCount == 0 && (buffer.size() > 0 || messages.isEmpty())) {
      sealBuffer();
    }
    sendMessages();
  }

  int getBufferedBytes() {
    return buffer.size();
  }

  /** Returns the bytes that are buffered or in flight. */
  long getHeldBytes() {
    return heldBytes;
  }

  /** Appends whole blocks. Only a message with no other content exceeds {@code messageBytes}. */
  void appendBlocks(byte[] payload, int offset, int length, int messageBytes) {
    heldBytes += length;
    if (length == payload.length && length > messageBytes / 2) {
      queueMessage(payload);
    } else {
      if (buffer.size() > 0 && buffer.size() + length > messageBytes) {
        sealBuffer();
      }
      buffer.write(payload, offset, length);
    }
    sendMessages();
  }

  void flushBuffer() {
    if (buffer.size() > 0) {
      sealBuffer();
      sendMessages();
    }
  }

  void addCredit(int bytes) {
    inFlightCount--;
    hasOversizedMessageInFlight &= !OversizedBlocks.isOversized(bytes);
    heldBytes -= bytes;
    sendMessages();
  }

  boolean isBlocked() {
    return !messages.isEmpty();
  }

  boolean isComplete() {
    return ended && heldBytes <= reserveBytes;
  }

  private void sealBuffer() {
    queueMessage(buffer.size() == 0 ? Reply.NO_PAYLOAD : buffer.toByteArray());
    buffer = new ByteArrayOutputStream(openInputCount == 0 ? 0 : buffer.size());
  }

  private void queueMessage(byte[] payload) {
    oversizedBlocks.retainBlock(payload);
    messages.add(payload);
  }

  private void sendMessages() {
    while (!messages.isEmpty() && inFlightCount < window && !hasOversizedMessageInFlight) {
      byte[] payload = messages.remove();
      sentCount++;
      inFlightCount++;
      ended = openInputCount == 0 && messages.isEmpty();
      hasOversizedMessageInFlight = OversizedBlocks.isOversized(payload.length);
      int batchSize = hasOversizedMessageInFlight ? 1 : Math.max(Messenger.MIN_WINDOW, window - 1);
      int lastBatchSize = isComplete() ? Header.NO_CREDIT : 1;
      messenger.sendRows(
          stream.target(),
          stream,
          ended ? sentCount : 0,
          ended ? lastBatchSize : batchSize,
          payload);
      oversizedBlocks.releaseBlock(payload);
    }
  }
}
