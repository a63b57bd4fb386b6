package dev.trivet.storage.resource;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.rpc.CallKind;
import dev.trivet.io.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Waits for calls that may be slow because of a busy disk, but not for a frozen peer. */
public final class PeerCalls {
  private static final int MAX_PROBE_COUNT = 45;

  private PeerCalls() {}

  /** Returns the result of {@code call}, as long as the peer answers {@code probe} meanwhile. */
  public static <T> T await(
      Transport transport, CompletableFuture<T> call, Supplier<CompletableFuture<?>> probe) {
    Duration timeout = transport.getTimeout(CallKind.STORAGE);
    try {
      for (int probeCount = 0;
          !call.isDone()
              && !Futures.awaitQuietly(List.of(call), timeout.dividedBy(MAX_PROBE_COUNT));
          probeCount++) {
        if (probeCount == MAX_PROBE_COUNT) {
          throw new TrivetException(
              SqlState.CONNECTION_FAILURE, "no reply within " + timeout.toMillis() + " ms");
        }
        Futures.await(
            CompletableFuture.anyOf(call, probe.get()),
            transport.getTimeout(CallKind.STORAGE_PROBE));
      }
      return Futures.await(call);
    } finally {
      call.cancel(false);
    }
  }

  /** Rethrows a cancellation or a lack of memory, which is no fault of a peer or a file. */
  public static void rethrowStatementError(TrivetException error) {
    if (error.getSqlState() == SqlState.QUERY_CANCELED
        || error.getSqlState() == SqlState.OUT_OF_MEMORY) {
      throw error;
    }
  }
}
