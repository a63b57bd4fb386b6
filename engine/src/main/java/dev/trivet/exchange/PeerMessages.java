package dev.trivet.exchange;

import dev.trivet.io.Wait;
import dev.trivet.io.WorkMeter;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongBinaryOperator;

/**
 * Messages between the tasks of an attempt in which each worker has one task. They have no credits,
 * so the protocol that uses them must bound them, and must take every message that it sends.
 */
public final class PeerMessages implements Channel {
  static final int CHANNEL_ID = 1 << 30;

  private static final int FAN_OUT = 16;
  private static final int KIND_COUNT = 4;

  /** A message from {@code task}. */
  public record Message(int task, byte[] payload) {}

  private record Mailbox(Queue<Message> messages, Signal signal) {}

  private final Attempt attempt;
  private final Map<Integer, Mailbox> mailboxesByTag = new ConcurrentHashMap<>();

  PeerMessages(Attempt attempt) {
    this.attempt = attempt;
  }

  /**
   * Returns the tag of one of four kinds of messages, for a join or exchange with {@code nodeId}.
   */
  public static int createTag(int nodeId, int kind) {
    return nodeId * KIND_COUNT + Objects.checkIndex(kind, KIND_COUNT);
  }

  public int getTaskCount() {
    return attempt.getWorkerIds().size();
  }

  public int getLocalTask() {
    return attempt.getLocalWorker();
  }

  /** Sends without waiting, and charges the calling thread's operator. */
  public void sendMessage(int task, int tag, byte[] payload) {
    var header =
        new Header(
            Header.Kind.ROWS, CHANNEL_ID, getLocalTask(), tag, 0, Header.NO_CREDIT, new int[0]);
    if (task == getLocalTask()) {
      onMessage(header, payload);
    } else {
      WorkMeter.getCurrent().addSentBytes(payload.length);
      attempt.sendMessage(task, header, payload);
    }
  }

  /** Waits for any message with {@code tag}. Only one thread may take the messages of a tag. */
  public Message takeMessage(int tag) {
    Mailbox mailbox = getMailbox(tag);
    mailbox.signal.await(Wait.REPLY, () -> !mailbox.messages.isEmpty());
    return mailbox.messages.remove();
  }

  /**
   * Combines the arrays of all tasks element by element, in two messages for each task. Every task
   * must call it once for {@code tag}, with an array of the same length.
   */
  public long[] reduceValues(int tag, long[] values, LongBinaryOperator operator) {
    WorkerTree tree = new WorkerTree(getTaskCount(), FAN_OUT);
    int[] children = tree.getChildren(getLocalTask());
    long[] result = values.clone();
    for (int count = 0; count < children.length; count++) {
      LongBuffer part = ByteBuffer.wrap(takeMessage(tag).payload).asLongBuffer();
      Arrays.setAll(result, index -> operator.applyAsLong(result[index], part.get(index)));
    }
    byte[] payload = new byte[result.length * Long.BYTES];
    ByteBuffer.wrap(payload).asLongBuffer().put(result);
    if (getLocalTask() > 0) {
      sendMessage(tree.getParent(getLocalTask()), tag, payload);
      payload = takeMessage(tag).payload;
      ByteBuffer.wrap(payload).asLongBuffer().get(result);
    }
    for (int child : children) {
      sendMessage(child, tag, payload);
    }
    return result;
  }

  @Override
  public void onMessage(Header header, byte[] payload) {
    Mailbox mailbox = getMailbox(header.target());
    mailbox.messages.add(new Message(header.source(), payload));
    mailbox.signal.wakeAll();
  }

  @Override
  public void onCredit(int source, int target, int bytes) {
    throw new IllegalStateException("a message between peers got a credit");
  }

  private Mailbox getMailbox(int tag) {
    return mailboxesByTag.computeIfAbsent(
        tag, _ -> new Mailbox(new ConcurrentLinkedQueue<>(), attempt.createSignal()));
  }
}
