package dev.trivet.io.network;

/**
 * A timeout, in ticks, that is longer while replies are known to be late. A failed node sends no
 * replies, whereas a saturated network or host delays many before it delays one for a whole
 * timeout.
 */
public final class CongestionTimeout {
  private static final int CONGESTED_FACTOR = 4;
  private static final int MIN_LATE_REPLY_COUNT = 3;

  /** Twice the threshold, so that congestion ends one half-life after the last late reply. */
  private static final int MAX_LATE_REPLY_COUNT = 2 * MIN_LATE_REPLY_COUNT;

  private static final int TIMEOUTS_PER_HALF_LIFE = 5;

  private final long baseTicks;
  private final double decayPerTick;
  private double lateReplyCount;

  public CongestionTimeout(long baseTicks) {
    this.baseTicks = baseTicks;
    decayPerTick = Math.pow(0.5, 1.0 / (double) (TIMEOUTS_PER_HALF_LIFE * baseTicks));
  }

  /** Records a reply. It is late from a third of the base timeout on. */
  public synchronized void recordReply(long delayTicks) {
    if (3 * delayTicks >= baseTicks) {
      lateReplyCount = Math.min(MAX_LATE_REPLY_COUNT, lateReplyCount + 1);
    }
  }

  public synchronized void advanceTick() {
    lateReplyCount *= decayPerTick;
  }

  public synchronized long getTicks() {
    return lateReplyCount >= MIN_LATE_REPLY_COUNT ? CONGESTED_FACTOR * baseTicks : baseTicks;
  }
}
