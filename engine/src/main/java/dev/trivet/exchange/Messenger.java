package dev.trivet.exchange;

import dev.trivet.io.message.Reply;
import java.util.Arrays;

/**
 * Sends an attempt's messages, and returns credits on those that go the other way.
 *
 * <p>A credit is the channel, source, target and size of a message that its receiver has released.
 * It gets a message of its own only once its stream has a batch of them pending. No window is
 * smaller than its batch, so a sender that is out of credit always gets some.
 */
final class Messenger {
  static final int CREDIT_LENGTH = 4;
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

  void sendRows(int worker, Stream stream, int finalCount, int creditBatchSize, byte[] payload) {
    Header header =
        new Header(
            Header.Kind.ROWS,
            stream.channelId,
            stream.source,
            stream.target,
            finalCount,
            creditBatchSize,
            takeCredits(worker));
    attempt.sendMessage(worker, header, payload);
  }

  void sendControl(int worker, Header.Kind kind, Stream stream, int[] values) {
    Header header =
        new Header(
            kind, stream.channelId, stream.source, stream.target, 0, Header.NO_CREDIT, values);
    attempt.sendMessage(worker, header, Reply.NO_PAYLOAD);
  }

  void sendCounts(int worker, Stream stream, int lastWorker, int[] counts) {
    Header header =
        new Header(
            Header.Kind.COUNTS,
            stream.channelId,
            stream.source,
            stream.target,
            lastWorker,
            Header.NO_CREDIT,
            counts);
    attempt.sendMessage(worker, header, Reply.NO_PAYLOAD);
  }

  /** Returns the credit of a ROWS message of {@code bytes} from {@code worker}. */
  void returnCredit(int worker, Header released, int bytes) {
    if (released.creditBatchSize() != Header.NO_CREDIT
        && addCredit(worker, released, bytes) >= released.creditBatchSize()) {
      sendCredits(worker);
    }
  }

  void sendCredits(int worker) {
    sendControl(worker, Header.Kind.CREDITS, new Stream(0, 0, 0), takeCredits(worker));
  }

  /** Returns the stream's pending credits. */
  private synchronized int addCredit(int worker, Header released, int bytes) {
    int[] credit = {released.channelId(), released.source(), released.target(), bytes};
    int[] credits = pendingCredits[worker];
    int pendingCount = 1;
    for (int i = 0; i < credits.length; i += CREDIT_LENGTH) {
      pendingCount +=
          Arrays.equals(credits, i, i + CREDIT_LENGTH - 1, credit, 0, CREDIT_LENGTH - 1) ? 1 : 0;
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
