package dev.trivet.io;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Why a thread blocks.
 *
 * @param peerId the node that must act; if null, the one that {@link
 *     WorkMeter.Suspension#markRunnable} names
 */
public record Wait(LaneState state, @Nullable String peerId) {
  /** A wait for another thread of the same statement, which has its own cause if it blocks. */
  public static final Wait LOCAL_THREAD = new Wait(LaneState.SERIAL, null);

  public static final Wait CORE = new Wait(LaneState.CORE, null);
  public static final Wait DISK = new Wait(LaneState.DISK, null);
  public static final Wait SPILL = new Wait(LaneState.SPILL, null);
  public static final Wait MEMORY = new Wait(LaneState.MEMORY, null);
  public static final Wait CREDITS = new Wait(LaneState.CREDITS, null);
  public static final Wait REPLY = new Wait(LaneState.REPLY, null);
  public static final Wait INPUT = new Wait(LaneState.INPUT, null);
  public static final Wait BUILD = new Wait(LaneState.BUILD, null);
  public static final Wait FINISHED = new Wait(LaneState.FINISHED, null);

  /** Returns the cause that {@code future} has from {@link #createFuture}, or LOCAL_THREAD. */
  public static Wait findCause(Future<?> future) {
    return future instanceof LabeledFuture<?> labeled ? labeled.cause : LOCAL_THREAD;
  }

  /** Returns a future for which {@link Futures#await} reports this cause, as for its dependents. */
  public <T> CompletableFuture<T> createFuture() {
    return new LabeledFuture<>(this);
  }

  public Wait withPeer(String nodeId) {
    return new Wait(state, nodeId);
  }

  private static final class LabeledFuture<T> extends CompletableFuture<T> {
    private final Wait cause;

    LabeledFuture(Wait cause) {
      this.cause = cause;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return cause.createFuture();
    }
  }
}
