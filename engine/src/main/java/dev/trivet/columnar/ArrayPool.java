package dev.trivet.columnar;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * Recycled arrays of one size, which the collector then copies at most once however often they are
 * used. A young one dies at the next collection, which is free, and an old one stays until the old
 * generation is collected. They therefore need no memory budget.
 */
public final class ArrayPool<T> {
  private final Deque<WeakReference<T>> freeArrays = new ConcurrentLinkedDeque<>();
  private final Supplier<T> allocator;

  public ArrayPool(Supplier<T> allocator) {
    this.allocator = allocator;
  }

  /** Returns an array with arbitrary contents. */
  public T takeArray() {
    for (WeakReference<T> reference; (reference = freeArrays.pollLast()) != null; ) {
      T array = reference.get();
      if (array != null) {
        return array;
      }
    }
    return allocator.get();
  }

  public void recycleArray(T array) {
    freeArrays.addLast(new WeakReference<>(array));
  }
}
