package dev.trivet.coordinator.query;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Admits queries while their planned memory fits, and queues the rest. The queue is ordered by
 * arrival time plus predicted run time, so short queries go first and no long one starves.
 */
final class AdmissionQueue {
  static final int MAX_QUEUE_LENGTH = 200;

  /** More would shrink each query's share of the exchange buffers without adding throughput. */
  static final int MAX_RUNNING_COUNT = 6;

  /** A query's place in the queue, and then its share of the workers' memory. */
  final class Ticket implements AutoCloseable {
    private final double memoryFraction;
    private final double dueSeconds;
    private final CompletableFuture<Void> admission = new CompletableFuture<>();

    private Ticket(double memoryFraction, double dueSeconds) {
      this.memoryFraction = memoryFraction;
      this.dueSeconds = dueSeconds;
    }

    boolean isAdmitted() {
      return admission.isDone();
    }

    void awaitAdmission() {
      Futures.await(admission);
    }

    @Override
    public void close() {
      release(this);
    }
  }

  private final Clock clock;
  private final PriorityQueue<Ticket> waiting =
      new PriorityQueue<>(Comparator.comparingDouble(ticket -> ticket.dueSeconds));
  private int runningCount;
  private double usedFraction;

  AdmissionQueue(Clock clock) {
    this.clock = clock;
  }

  /** Queues a query that needs {@code memoryFraction} of each worker's memory. */
  synchronized Ticket enqueue(double memoryFraction, double predictedSeconds) {
    if (waiting.size() >= MAX_QUEUE_LENGTH) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the query queue is full ("
              + MAX_QUEUE_LENGTH
              + " queries are waiting); try again later");
    }
    Ticket ticket =
        new Ticket(Math.min(1, memoryFraction), clock.getNanoTime() / 1e9 + predictedSeconds);
    waiting.add(ticket);
    admitWaiting();
    return ticket;
  }

  private synchronized void release(Ticket ticket) {
    if (!waiting.remove(ticket)) {
      runningCount--;
      usedFraction = runningCount == 0 ? 0 : usedFraction - ticket.memoryFraction;
    }
    admitWaiting();
  }

  private void admitWaiting() {
    while (!waiting.isEmpty()
        && runningCount < MAX_RUNNING_COUNT
        && usedFraction + waiting.element().memoryFraction <= 1) {
      Ticket ticket = waiting.remove();
      runningCount++;
      usedFraction += ticket.memoryFraction;
      ticket.admission.complete(null);
    }
  }
}
