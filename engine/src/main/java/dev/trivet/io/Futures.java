package dev.trivet.io;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Blocking waits that report interruption and failure as a {@link TrivetException}. */
public final class Futures {
  private Futures() {}

  /**
   * Waits for a result, with the cause of {@link Wait#findCause}. Interruption throws
   * QUERY_CANCELED and leaves the interrupt flag set.
   */
  public static <T> T await(Future<T> future) {
    return await(future, Wait.findCause(future));
  }

  /** Like {@link #await(Future)}, for a future that does not have {@code cause} itself. */
  public static <T> T await(Future<T> future, Wait cause) {
    try (WorkMeter.Activation _ = suspendUntilDone(future, cause)) {
      return future.get();
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    } catch (ExecutionException | CancellationException e) {
      throw translateFailure(e);
    }
  }

  /** Like {@link #await(Future)}; after {@code timeout}, cancels and throws CONNECTION_FAILURE. */
  public static <T> T await(Future<T> future, Duration timeout) {
    try (WorkMeter.Activation _ = suspendUntilDone(future, Wait.findCause(future))) {
      return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    } catch (ExecutionException | CancellationException e) {
      throw translateFailure(e);
    } catch (TimeoutException e) {
      future.cancel(false);
      throw new TrivetException(
          SqlState.CONNECTION_FAILURE, "no reply within " + timeout.toMillis() + " ms", e);
    }
  }

  /** Returns a future that completes when all {@code futures} have, or as soon as any fails. */
  public static <T> CompletableFuture<Void> combineAll(Collection<CompletableFuture<T>> futures) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    for (CompletableFuture<T> future : futures) {
      var _ = future.whenComplete((_, error) -> failIfPresent(all, error));
    }
    return all;
  }

  /** Returns all results in order, or throws as soon as any future fails. */
  public static <T> List<T> awaitAll(Collection<CompletableFuture<T>> futures) {
    await(combineAll(futures), findPendingCause(futures));
    List<T> results = new ArrayList<>();
    futures.forEach(future -> results.add(future.join()));
    return results;
  }

  /** Returns whether all {@code futures} have succeeded or failed within {@code timeout}. */
  public static boolean awaitQuietly(
      Collection<? extends CompletableFuture<?>> futures, Duration timeout) {
    return await(
        CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
            .handle((_, _) -> true)
            .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS),
        findPendingCause(futures));
  }

  /** Returns the results of those {@code futures} that have succeeded so far. */
  public static <K, T> Map<K, T> getResults(Map<K, CompletableFuture<T>> futures) {
    // Collectors.toMap rejects the null result of a CompletableFuture<Void>.
    Map<K, T> results = new HashMap<>();
    futures.forEach(
        (key, future) -> {
          if (future.state() == Future.State.SUCCESS) {
            results.put(key, future.resultNow());
          }
        });
    return results;
  }

  /** Like {@link CompletableFuture#thenApply}, but canceling the result cancels {@code source}. */
  public static <T, R> CompletableFuture<R> mapCancelably(
      CompletableFuture<T> source, Function<? super T, R> mapper) {
    CompletableFuture<R> result = source.thenApply(mapper);
    var _ = result.whenComplete((_, _) -> source.cancel(false));
    return result;
  }

  /** Runs {@code task} on a new virtual thread, with the caller's {@link WorkMeter}. */
  public static <T> CompletableFuture<T> supplyAsync(Supplier<T> task) {
    WorkMeter meter = WorkMeter.getCurrent();
    return CompletableFuture.supplyAsync(() -> meter.callTask(task), Thread::startVirtualThread);
  }

  /** Waits for permits. Interruption throws QUERY_CANCELED and leaves the interrupt flag set. */
  public static void acquirePermits(Semaphore semaphore, int permitCount) {
    try (WorkMeter.Activation _ = WorkMeter.suspendCurrent(Wait.LOCAL_THREAD)) {
      semaphore.acquire(permitCount);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  /** Throws QUERY_CANCELED if the current thread is interrupted. */
  public static void checkInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new TrivetException(SqlState.QUERY_CANCELED, "canceling statement");
    }
  }

  /** Sets the interrupt flag again and returns the QUERY_CANCELED error for the caller to throw. */
  public static TrivetException restoreInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new TrivetException(SqlState.QUERY_CANCELED, "canceling statement", cause);
  }

  public static void failIfPresent(CompletableFuture<?> future, @Nullable Throwable error) {
    if (error != null) {
      future.completeExceptionally(error);
    }
  }

  private static WorkMeter.Activation suspendUntilDone(Future<?> future, Wait cause) {
    if (future.isDone()) {
      return () -> {};
    }
    WorkMeter.Suspension suspension = WorkMeter.suspendCurrent(cause);
    if (suspension.hasLedger() && future instanceof CompletableFuture<?> completable) {
      var _ = completable.whenComplete((_, _) -> suspension.markRunnable(null));
    }
    return suspension;
  }

  private static Wait findPendingCause(Collection<? extends Future<?>> futures) {
    return futures.stream()
        .filter(future -> !future.isDone())
        .findFirst()
        .map(Wait::findCause)
        .orElse(Wait.LOCAL_THREAD);
  }

  private static TrivetException translateFailure(Exception error) {
    return error instanceof CancellationException
        ? new TrivetException(SqlState.QUERY_CANCELED, "canceling statement", error)
        : TrivetException.from(error.getCause() == null ? error : error.getCause());
  }
}
