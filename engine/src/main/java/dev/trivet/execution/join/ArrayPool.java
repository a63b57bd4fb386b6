package dev.trivet.execution.join;

import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.Deque;
import java.util.function.Supplier;
import java.lang.ref.WeakReference;
/**
 * Recycles arrays of one length, so that the collector copies each at most once however many tables
 * use it. The references are weak: a young array dies at the next collection, which is free, and an
 * old one stays until the old generation is collected. The pool therefore needs no memory budget.
 */
final class ArrayPool<T> {
  private final Supplier<T> allocator;
  private final Deque<WeakReference<T>> freeArrays = new ConcurrentLinkedDeque<>();

  ArrayPool(Supplier<T> allocator) {
    this.allocator = allocator;
  }

  /** Returns an array with arbitrary contents. */
  T takeArray() {
    for (WeakReference<T> reference; (reference = freeArrays.pollLast()) != null; ) {
      T array = reference.get();
      if (array != null) {
        return array;
      }
    }
    return allocator.get();
  }

  /** No thread may use {@code array} afterwards. An array that is never returned is collected. */
  void returnArray(T array) {
    freeArrays.addLast(new WeakReference<>(array));
  }
}
