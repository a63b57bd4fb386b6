package dev.trivet.io;

import dev.trivet.io.Priority.ServiceClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for one device, in start-time fair queuing order.
 *
 * <p>A flow is a {@link ServiceClass}, or one FAIR account. The flow with the earliest virtual
 * start time is served next, and within it the account with the lowest rank. Accounts of equal rank
 * take turns. An account's own requests stay in order. Not thread-safe.
 */
public final class RequestQueue<T> {
  /** In the order of their last service. */
  private final SequencedMap<IoAccount, ArrayDeque<T>> queues = new LinkedHashMap<>();

  /** The start time of each flow that is ahead of {@link #virtualTime}. */
  private final Map<Object, Double> startTimes = new HashMap<>();

  private double virtualTime;

  public boolean isEmpty() {
    return queues.isEmpty();
  }

  public void addLast(IoAccount account, T request) {
    queues.computeIfAbsent(account, _ -> new ArrayDeque<>()).addLast(request);
  }

  /** Queues the remainder of the request that {@link #pollNext} returned last. */
  public void addFirst(IoAccount account, T request) {
    queues.computeIfAbsent(account, _ -> new ArrayDeque<>()).addFirst(request);
  }

  public void removeIf(IoAccount account, Predicate<T> condition) {
    queues.computeIfPresent(
        account, (_, queue) -> queue.removeIf(condition) && queue.isEmpty() ? null : queue);
  }

  /** Removes, out of turn, a request that is its account's first and meets {@code condition}. */
  public @Nullable T pollFirstIf(Predicate<T> condition) {
    for (Map.Entry<IoAccount, ArrayDeque<T>> entry : queues.reversed().entrySet()) {
      if (condition.test(entry.getValue().element())) {
        return removeFirst(entry.getKey(), entry.getValue());
      }
    }
    return null;
  }

  /** Also moves {@code account} behind the others, which have now waited longer. */
  private T removeFirst(IoAccount account, ArrayDeque<T> queue) {
    queues.remove(account);
    if (queue.size() > 1) {
      queues.put(account, queue);
    }
    return queue.remove();
  }

  public @Nullable T pollNext() {
    IoAccount next = null;
    for (IoAccount account : queues.keySet()) {
      next = next == null || isServedBefore(account, next) ? account : next;
    }
    ArrayDeque<T> queue = queues.get(next);
    if (next == null || queue == null) {
      startTimes.clear();
      return null;
    }
    virtualTime = getStartTime(next);
    startTimes.values().removeIf(startTime -> startTime <= virtualTime);
    return removeFirst(next, queue);
  }

  /**
   * Puts back {@code polled}, sorts the requests of {@code account} stably by {@code order}, and
   * removes the first.
   */
  public T exchangeForLowest(IoAccount account, T polled, ToIntFunction<T> order) {
    ArrayDeque<T> queue = queues.get(account);
    if (queue == null) {
      return polled;
    }
    queue.addFirst(polled);
    if (!isSorted(queue, order)) {
      List<T> sorted = new ArrayList<>(queue);
      sorted.sort(Comparator.comparingInt(order));
      queue.clear();
      queue.addAll(sorted);
    }
    return queue.remove();
  }

  private boolean isSorted(ArrayDeque<T> queue, ToIntFunction<T> order) {
    int previous = Integer.MIN_VALUE;
    for (T request : queue) {
      if (order.applyAsInt(request) < previous) {
        return false;
      }
      previous = order.applyAsInt(request);
    }
    return true;
  }

  /** Charges the flow of {@code account} for the request that {@link #pollNext} returned last. */
  public void chargeFlow(IoAccount account, long bytes) {
    double weight = account.getPriority().serviceClass().getWeight();
    startTimes.put(getFlow(account), virtualTime + bytes / weight);
  }

  private boolean isServedBefore(IoAccount account, IoAccount other) {
    return account.getPriority().outranks(other.getPriority())
        || getStartTime(account) < getStartTime(other);
  }

  private double getStartTime(IoAccount account) {
    return startTimes.getOrDefault(getFlow(account), virtualTime);
  }

  private static Object getFlow(IoAccount account) {
    ServiceClass serviceClass = account.getPriority().serviceClass();
    return serviceClass == ServiceClass.FAIR ? account : serviceClass;
  }
}
