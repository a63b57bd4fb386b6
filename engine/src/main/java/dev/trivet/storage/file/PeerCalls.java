package dev.trivet.storage.file;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Waits for calls that may be slow because of a busy disk, but not for a frozen peer. */
public final class PeerCalls {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(8);
  private static final int MAX_PROBE_COUNT = 45;

  private PeerCalls() {}

  /** Returns the result of {@code call}, as long as the peer answers {@code probe} meanwhile. */
  public static <T> T await(CompletableFuture<T> call, Supplier<CompletableFuture<?>> probe) {
    try {
      for (int probeCount = 0;
          !call.isDone() && !Futures.awaitQuietly(List.of(call), PROBE_INTERVAL);
          probeCount++) {
        if (probeCount == MAX_PROBE_COUNT) {
          throw new TrivetException(
              SqlState.CONNECTION_FAILURE,
              "no reply within " + MAX_PROBE_COUNT * PROBE_INTERVAL.toSeconds() + " s");
        }
        Futures.await(CompletableFuture.anyOf(call, probe.get()), PROBE_TIMEOUT);
      }
      return Futures.await(call);
    } finally {
      call.cancel(false);
    }
  }

  /** Rethrows a cancellation, which says nothing about the peer. */
  public static void checkNotCanceled(TrivetException error) {
    if (error.getSqlState() == SqlState.QUERY_CANCELED) {
      throw error;
    }
  }
}
