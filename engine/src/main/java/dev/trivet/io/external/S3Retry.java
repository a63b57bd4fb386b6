package dev.trivet.io.external;

import com.github.davidmoten.aws.lw.client.ServiceException;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import dev.trivet.io.Clock;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;

/** Repeats a request after the failures that AWS documents as transient. */
final class S3Retry {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Shorter, because a wrong endpoint is the usual cause. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** A request that has stalled has used up the timeout. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  private static final long FIRST_DELAY_MILLIS = 100;
  private static final long MAX_DELAY_MILLIS = 5000;

  /** Those of the retry modes of AWS's SDKs, and HTTP's own request timeout. */
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(408, 429, 500, 502, 503, 504, 509);

  /** These also come with status 400 or 409, or with 200 from CompleteMultipartUpload. */
  private static final Set<String> TRANSIENT_CODES =
      Set.of(
          "InternalError",
          "ServiceUnavailable",
          "SlowDown",
          "OperationAborted",
          "RequestTimeout",
          "RequestTimeoutException",
          "PriorRequestNotComplete",
          "Throttling",
          "ThrottlingException",
          "ThrottledException",
          "RequestThrottled",
          "RequestThrottledException",
          "TooManyRequestsException",
          "RequestLimitExceeded",
          "BandwidthLimitExceeded");

  private S3Retry() {}

  /** Returns the first result of the idempotent {@code request}, or throws its last error. */
  static <T> T callWithRetries(Supplier<T> request) {
    Clock clock = Clock.getSystemClock();
    long startNanos = clock.getNanoTime();
    long delayMillis = FIRST_DELAY_MILLIS;
    for (int attempt = 1; ; attempt++) {
      try {
        return request.get();
      } catch (ServiceException | UncheckedIOException | XmlParseException e) {
        if ((e instanceof ServiceException refusal && !isTransient(refusal))
            || (attempt >= MIN_ATTEMPT_COUNT
                && clock.getNanoTime() - startNanos >= getTimeout(e).toNanos())) {
          throw e;
        }
      }
      // The jitter keeps the workers that one throttling has hit from returning together.
      clock.sleep(
          Duration.ofMillis(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis)));
      delayMillis = Math.min(MAX_DELAY_MILLIS, 2 * delayMillis);
    }
  }

  private static boolean isTransient(ServiceException refusal) {
    return TRANSIENT_STATUSES.contains(refusal.statusCode())
        || TRANSIENT_CODES.stream()
            .anyMatch(code -> refusal.message().contains("<Code>" + code + "</Code>"));
  }

  private static Duration getTimeout(RuntimeException error) {
    return Stream.of(
                ConnectException.class, UnknownHostException.class, SSLHandshakeException.class)
            .anyMatch(type -> type.isInstance(error.getCause()))
        ? CONNECT_TIMEOUT
        : TIMEOUT;
  }
}
