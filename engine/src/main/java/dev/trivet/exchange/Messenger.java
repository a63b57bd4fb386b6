package dev.trivet.exchange;

import dev.trivet.io.Reply;
import java.util.Arrays;

/**
 * Sends an attempt's messages, and returns credits on those that go the other way.
 *
 * <p>A credit is the exchange, source and target of a message that its receiver has released. It
 * gets a message of its own only if a second one for the same stream joins it. Every stream's
 * window is at least two, so a sender that is out of credit always gets some.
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
  record Stream(int exchangeId, int source, int target) {}

  void sendRows(int worker, Stream stream, int finalCount, byte[] payload, Runnable onSent) {
    Header header =
        new Header(
            Header.Kind.ROWS,
            stream.exchangeId,
            stream.source,
            stream.target,
            finalCount,
            takeCredits(worker));
    attempt.sendMessage(worker, header, payload, onSent);
  }

  void sendCounts(int worker, int exchangeId, int[] counts) {
    Header header =
        new Header(Header.Kind.COUNTS, exchangeId, attempt.getLocalWorker(), worker, 0, counts);
    attempt.sendMessage(worker, header, Reply.NO_PAYLOAD, () -> {});
  }

  /** Returns the credit of a ROWS message from {@code worker}. The last one needs none. */
  void returnCredit(int worker, Header released) {
    if (released.finalCount() == 0 && addCredit(worker, released)) {
      Header header = new Header(Header.Kind.CREDITS, 0, 0, 0, 0, takeCredits(worker));
      attempt.sendMessage(worker, header, Reply.NO_PAYLOAD, () -> {});
    }
  }

  /** Returns whether the stream had a credit pending already. */
  private synchronized boolean addCredit(int worker, Header released) {
    int[] credit = {released.exchangeId(), released.source(), released.target()};
    int[] credits = pendingCredits[worker];
    boolean repeated = false;
    for (int i = 0; i < credits.length; i += CREDIT_LENGTH) {
      repeated |= Arrays.equals(credits, i, i + CREDIT_LENGTH, credit, 0, CREDIT_LENGTH);
    }
    pendingCredits[worker] = Arrays.copyOf(credits, credits.length + CREDIT_LENGTH);
    System.arraycopy(credit, 0, pendingCredits[worker], credits.length, CREDIT_LENGTH);
    return repeated;
  }

  private synchronized int[] takeCredits(int worker) {
    int[] credits = pendingCredits[worker];
    pendingCredits[worker] = NO_CREDITS;
    return credits;
  }
}
