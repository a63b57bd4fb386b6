package dev.trivet.columnar;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The buffers that one statement holds on one node. Their sizes follow the data, so no plan
 * predicts them, and {@link HeapGuard} ends the largest account before they exhaust the heap.
 *
 * <p>A buffer is charged when it is allocated and credited when it is collected, so owners need no
 * release calls and a reused buffer costs nothing. One weak reference stands for all bytes that
 * were allocated since the previous one.
 */
public final class HeapAccount {
  private static final int SAMPLE_BYTES = 64 << 10;
  private static final ScopedValue<HeapAccount> CURRENT = ScopedValue.newInstance();

  private static final class Sample extends WeakReference<Object> {
    final long bytes;

    Sample(Object owner, long bytes, ReferenceQueue<Object> queue) {
      super(owner, queue);
      this.bytes = bytes;
    }
  }

  private final Consumer<TrivetException> onFailure;
  private final AtomicLong unsampledBytes = new AtomicLong();
  private final ReferenceQueue<Object> collectedSamples = new ReferenceQueue<>();
  private final Set<Sample> samples = new HashSet<>();
  private long heldBytes;

  /** {@code onFailure} may be called from any thread, and must end the statement's work. */
  public HeapAccount(Consumer<TrivetException> onFailure) {
    this.onFailure = onFailure;
  }

  /**
   * Returns the object of {@code allocator}, and charges {@code bytes} to the current thread's
   * account, if it has one, until that object is collected.
   *
   * @throws TrivetException with OUT_OF_MEMORY if the heap is full and no other account is larger
   */
  public static <T> T allocateObject(long bytes, Supplier<T> allocator) {
    HeapAccount account = CURRENT.isBound() ? CURRENT.get() : null;
    long sampleBytes = account == null ? bytes : account.unsampledBytes.addAndGet(bytes);
    if (sampleBytes < SAMPLE_BYTES) {
      return allocator.get();
    }
    if (account != null) {
      account.unsampledBytes.addAndGet(-sampleBytes);
    }
    HeapGuard.admitBytes(account, sampleBytes);
    T object = allocator.get();
    if (account != null) {
      account.addSample(object, sampleBytes);
    }
    return object;
  }

  /** Like {@link #allocateObject} for an {@code owner} that exists already, which it returns. */
  public static <T> T chargeObject(T owner, long bytes) {
    return allocateObject(bytes, () -> owner);
  }

  /** Returns a new array from {@link #allocateObject}. */
  public static byte[] allocateBytes(int length) {
    return allocateObject(length, () -> new byte[length]);
  }

  /** Returns a new array from {@link #allocateObject}. */
  public static long[] allocateLongs(int length) {
    return allocateObject((long) length * Long.BYTES, () -> new long[length]);
  }

  /** Like {@link Arrays#copyOf(byte[], int)} to a greater length, with {@link #allocateBytes}. */
  public static byte[] growBytes(byte[] array, int length) {
    byte[] grown = allocateBytes(length);
    System.arraycopy(array, 0, grown, 0, array.length);
    return grown;
  }

  /** Like {@link Arrays#copyOfRange(byte[], int, int)}, with {@link #allocateBytes}. */
  public static byte[] copyBytes(byte[] array, int start, int end) {
    byte[] copy = allocateBytes(end - start);
    System.arraycopy(array, start, copy, 0, copy.length);
    return copy;
  }

  /** Runs {@code task} with this as the current thread's account. */
  public void runTask(Runnable task) {
    ScopedValue.where(CURRENT, this).run(task);
  }

  /** Returns the bytes of the buffers whose collection has not been reported yet. */
  synchronized long getHeldBytes() {
    for (Reference<?> sample; (sample = collectedSamples.poll()) != null; ) {
      samples.remove((Sample) sample);
      heldBytes -= ((Sample) sample).bytes;
    }
    return heldBytes;
  }

  /** Like {@link #getHeldBytes}, but exact immediately after a collection. */
  synchronized long countLiveBytes() {
    return samples.stream().mapToLong(sample -> sample.refersTo(null) ? 0 : sample.bytes).sum();
  }

  void fail(TrivetException error) {
    onFailure.accept(error);
  }

  private synchronized void addSample(Object owner, long bytes) {
    samples.add(new Sample(owner, bytes, collectedSamples));
    heldBytes += bytes;
  }
}
