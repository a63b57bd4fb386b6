package dev.trivet.exchange;

import dev.trivet.io.Reply;
import java.util.Arrays;

/**
 * Sends an attempt's messages, and returns credits on those that go the other way.
 *
 * <p>A credit is the channel, source and target of a message that its receiver has released. It
 * gets a message of its own only once its stream has a batch of them pending. No window is smaller
 * than its batch, so a sender that is out of credit always gets some.
 */
final class Messenger {
  static final int CREDIT_LENGTH = 3;
  static final int MIN_WINDOW = 2;

  private static final int[] NO_CREDITS = new int[0];

  private final Attempt attempt;
  private final int[][] pendingCredits;

  Messenger(Attempt attempt) {
    this.attempt = attempt;
    pendingCredits = new int[attempt.getWorkerIds().size()][];
    Arrays.fill(pendingCredits, NO_CREDITS);
  }

  /** The identity of a stream: the like-named fields of its messages' {@link Header}. */
  record Stream(int channelId, int source, int target) {}

  void sendRows(int worker, Stream stream, int finalCount, byte[] payload, Runnable onSent) {
    Header header =
        new Header(
            Header.Kind.ROWS,
            stream.channelId,
            stream.source,
            stream.target,
            finalCount,
            takeCredits(worker));
    attempt.sendMessage(worker, header, payload, onSent);
  }

  void sendCounts(int worker, int channelId, int[] counts) {
    Header header =
        new Header(Header.Kind.COUNTS, channelId, attempt.getLocalWorker(), worker, 0, counts);
    attempt.sendMessage(worker, header, Reply.NO_PAYLOAD, () -> {});
  }

  /** Returns the credit of a ROWS message from {@code worker}. The last one needs none. */
  void returnCredit(int worker, Header released, int batchSize) {
    if (released.finalCount() == 0 && addCredit(worker, released) >= batchSize) {
      Header header = new Header(Header.Kind.CREDITS, 0, 0, 0, 0, takeCredits(worker));
      attempt.sendMessage(worker, header, Reply.NO_PAYLOAD, () -> {});
    }
  }

  /** Returns the stream's pending credits. */
  private synchronized int addCredit(int worker, Header released) {
    int[] credit = {released.channelId(), released.source(), released.target()};
    int[] credits = pendingCredits[worker];
    int pendingCount = 1;
    for (int i = 0; i < credits.length; i += CREDIT_LENGTH) {
      pendingCount +=
          Arrays.equals(credits, i, i + CREDIT_LENGTH, credit, 0, CREDIT_LENGTH) ? 1 : 0;
    }
    pendingCredits[worker] = Arrays.copyOf(credits, credits.length + CREDIT_LENGTH);
    System.arraycopy(credit, 0, pendingCredits[worker], credits.length, CREDIT_LENGTH);
    return pendingCount;
  }

  private synchronized int[] takeCredits(int worker) {
    int[] credits = pendingCredits[worker];
    pendingCredits[worker] = NO_CREDITS;
    return credits;
  }
}
