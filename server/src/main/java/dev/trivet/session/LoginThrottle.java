package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Limits password guesses with leaky buckets of failures: one for each client address and user
 * name, and a larger one for each address. The latter spares users who have logged in from that
 * address, so that a client locks out neither them nor other hosts. Thread-safe.
 */
public final class LoginThrottle {
  static final int MAX_FAILURE_COUNT = 20;
  static final int MAX_ADDRESS_FAILURE_COUNT = 60;

  private static final int MAX_ENTRY_COUNT = 100_000;

  /** A name that keeps failing within this period counts only once against its address. */
  private static final Duration RECENT_PERIOD = Duration.ofMinutes(10);

  /** Holds a hash, because the client chooses the length of the name. */
  private record Key(InetAddress address, int userNameHash) {}

  private record KnownLogin(InetAddress address, String userName) {}

  private final class Buckets<K> {
    private final int capacity;
    private final Duration leakInterval;

    /** When each bucket becomes empty, in order of the last failure. */
    private final SequencedMap<K, Long> emptyTimesNanos = new LinkedHashMap<>();

    Buckets(int capacity, Duration leakInterval) {
      this.capacity = capacity;
      this.leakInterval = leakInterval;
    }

    void checkCapacity(K key, String description) {
      if (getBacklogNanos(key) > (capacity - 1) * leakInterval.toNanos()) {
        throw new TrivetException(
            SqlState.TOO_MANY_CONNECTIONS,
            "too many failed logins %s: retry in %d s"
                .formatted(description, leakInterval.toSeconds()));
      }
    }

    void addFailure(K key) {
      emptyTimesNanos.putLast(
          key, nanoClock.getAsLong() + getBacklogNanos(key) + leakInterval.toNanos());
      if (emptyTimesNanos.size() > MAX_ENTRY_COUNT) {
        emptyTimesNanos.pollFirstEntry();
      }
    }

    boolean hasRecentFailure(K key) {
      Long emptyNanos = emptyTimesNanos.get(key);
      return emptyNanos != null && nanoClock.getAsLong() - emptyNanos < RECENT_PERIOD.toNanos();
    }

    private long getBacklogNanos(K key) {
      long nowNanos = nanoClock.getAsLong();
      return Math.max(0, emptyTimesNanos.getOrDefault(key, nowNanos) - nowNanos);
    }
  }

  private final LongSupplier nanoClock;
  private final Buckets<Key> userBuckets = new Buckets<>(MAX_FAILURE_COUNT, Duration.ofSeconds(5));
  private final Buckets<InetAddress> addressBuckets =
      new Buckets<>(MAX_ADDRESS_FAILURE_COUNT, Duration.ofSeconds(1));
  private final SequencedSet<KnownLogin> knownLogins = new LinkedHashSet<>();

  public LoginThrottle() {
    this(Clock.getSystemClock()::getNanoTime);
  }

  LoginThrottle(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Throws {@code TOO_MANY_CONNECTIONS} if the client must wait before its next attempt. */
  public synchronized void checkLimit(InetAddress address, String userName) {
    String origin = "from " + address.getHostAddress();
    userBuckets.checkCapacity(new Key(address, userName.hashCode()), "of this user " + origin);
    if (!knownLogins.contains(new KnownLogin(address, userName))) {
      addressBuckets.checkCapacity(address, origin);
    }
  }

  /** Over the limit, throws for a correct password too, so that parallel guesses reveal nothing. */
  public synchronized void recordAttempt(InetAddress address, String userName, boolean succeeded) {
    checkLimit(address, userName);
    if (succeeded) {
      knownLogins.addLast(new KnownLogin(address, userName));
      if (knownLogins.size() > MAX_ENTRY_COUNT) {
        knownLogins.removeFirst();
      }
    } else {
      Key key = new Key(address, userName.hashCode());
      if (!userBuckets.hasRecentFailure(key)) {
        addressBuckets.addFailure(address);
      }
      userBuckets.addFailure(key);
    }
  }
}
