package dev.trivet.pgwire;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Passes messages from the event loop to the connection's thread. Reading from the socket pauses
 * while the queue is full, so a fast client cannot fill the heap.
 */
final class MessageQueue {
  private static final int CAPACITY_BYTES = 512 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** How long the statements that precede a Terminate message may outlive the connection. */
  private static final long TERMINATE_GRACE_MILLIS = 1000;

  private static final long FATAL_GRACE_MILLIS = 5000;

  private record Entry(FrontendMessage message, int sizeBytes, Runnable releaser) {}

  private final Channel channel;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private Runnable takenReleaser = () -> {};
  private long queuedBytes;
  private long takenCount;
  private boolean terminated;
  private Runnable disconnectListener = () -> {};

  MessageQueue(Channel channel) {
    this.channel = channel;
  }

  /** Sets what cancels the session's statements once the connection has closed. */
  synchronized void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
  }

  void add(FrontendMessage message, int bodyBytes) {
    add(message, bodyBytes, () -> {});
  }

  /** Adds a message. {@code releaser} runs when its consumer asks for the following one. */
  synchronized void add(FrontendMessage message, int bodyBytes, Runnable releaser) {
    Entry entry = new Entry(message, bodyBytes + ENTRY_OVERHEAD_BYTES, releaser);
    entries.add(entry);
    queuedBytes += entry.sizeBytes();
    terminated |= message instanceof FrontendMessage.Terminate;
    if (queuedBytes > CAPACITY_BYTES) {
      channel.config().setAutoRead(false);
    }
    notifyAll();
  }

  /** Drops the queued messages, unless the client ended the session in order with Terminate. */
  synchronized void markDisconnected() {
    if (!terminated) {
      entries.removeIf(entry -> !(entry.message() instanceof FrontendMessage.CancelRequest));
      add(new FrontendMessage.Terminate(), 0);
      disconnectListener.run();
    } else {
      var _ =
          channel
              .eventLoop()
              .schedule(disconnectListener, TERMINATE_GRACE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Makes {@code error} the next message. The channel closes soon in any case, because a client
   * that reads nothing can keep the connection's thread from taking it.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a failed close.
  synchronized void failConnection(TrivetException error) {
    entries.addFirst(new Entry(new FrontendMessage.Fatal(error), 0, () -> {}));
    notifyAll();
    Runnable closeChannel = channel::close;
    var _ = channel.eventLoop().schedule(closeChannel, FATAL_GRACE_MILLIS, TimeUnit.MILLISECONDS);
  }

  synchronized long getTakenCount() {
    return takenCount;
  }

  /** Returns whether a message is queued within {@code timeout}. */
  synchronized boolean awaitMessage(Duration timeout) {
    takenReleaser.run();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (entries.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException error) {
      throw Futures.restoreInterrupt(error);
    }
    return !entries.isEmpty();
  }

  /** Waits for the next message. One that ends the connection is returned by every later call. */
  synchronized FrontendMessage take() {
    takenReleaser.run();
    try {
      while (entries.isEmpty()) {
        wait();
      }
    } catch (InterruptedException error) {
      throw Futures.restoreInterrupt(error);
    }
    FrontendMessage message = entries.element().message();
    if (!(message instanceof FrontendMessage.Terminate
        || message instanceof FrontendMessage.Fatal)) {
      takenReleaser = entries.element().releaser();
      queuedBytes -= entries.remove().sizeBytes();
      takenCount++;
    }
    if (queuedBytes <= CAPACITY_BYTES / 2) {
      channel.config().setAutoRead(true);
    }
    return message;
  }
}
