package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits password guesses with a leaky bucket of failures for each client address and user name, so
 * that a client locks out neither other users nor other hosts. Thread-safe.
 */
public final class LoginThrottle {
  static final int MAX_FAILURE_COUNT = 20;

  private static final Duration LEAK_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_BUCKET_COUNT = 100_000;

  /** Holds a hash, because the client chooses the length of the name. */
  private record Key(InetAddress address, int userNameHash) {}

  private final Clock clock = Clock.getSystemClock();

  /** When each bucket becomes empty, in order of the last failure. */
  private final SequencedMap<Key, Long> emptyTimesNanos = new LinkedHashMap<>();

  /** Throws {@code TOO_MANY_CONNECTIONS} if the client must wait before its next attempt. */
  public synchronized void checkLimit(InetAddress address, String userName) {
    if (getBacklogNanos(new Key(address, userName.hashCode()))
        > (MAX_FAILURE_COUNT - 1) * LEAK_INTERVAL.toNanos()) {
      throw new TrivetException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many failed logins of this user from %s: retry in %d s"
              .formatted(address.getHostAddress(), LEAK_INTERVAL.toSeconds()));
    }
  }

  /** Over the limit, throws for a correct password too, so that parallel guesses reveal nothing. */
  public synchronized void recordAttempt(InetAddress address, String userName, boolean succeeded) {
    checkLimit(address, userName);
    if (!succeeded) {
      Key key = new Key(address, userName.hashCode());
      emptyTimesNanos.putLast(
          key, clock.getNanoTime() + getBacklogNanos(key) + LEAK_INTERVAL.toNanos());
      if (emptyTimesNanos.size() > MAX_BUCKET_COUNT) {
        emptyTimesNanos.pollFirstEntry();
      }
    }
  }

  private long getBacklogNanos(Key key) {
    long nowNanos = clock.getNanoTime();
    return Math.max(0, emptyTimesNanos.getOrDefault(key, nowNanos) - nowNanos);
  }
}
