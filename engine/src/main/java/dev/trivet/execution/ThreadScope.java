package dev.trivet.execution;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.WorkMeter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Virtual threads that fail together: the first error interrupts all the others. */
public final class ThreadScope {
  private final Set<Thread> threads = new HashSet<>();
  private final HeapAccount heapAccount = new HeapAccount(this::fail);
  private volatile CompletableFuture<Void> completion = new CompletableFuture<>();
  private @Nullable TrivetException failure;

  /**
   * Runs {@code rootTask} and all that it forks. Returns or throws only after every thread has
   * ended, so the caller may then release what they used. Interruption fails the group. A group
   * that has not failed may run again.
   */
  public void run(Runnable rootTask) {
    completion = new CompletableFuture<>();
    fork(rootTask);
    try {
      Futures.await(completion);
    } catch (TrivetException interruption) {
      fail(interruption);
      completion.join();
    }
    synchronized (this) {
      if (failure != null) {
        throw failure;
      }
    }
  }

  /** Starts a task from a thread of this group, with that thread's {@link WorkMeter}. */
  public synchronized void fork(Runnable task) {
    if (failure != null) {
      throw failure;
    }
    WorkMeter meter = WorkMeter.getCurrent();
    Thread thread = Thread.ofVirtual().unstarted(() -> runTask(() -> meter.runTask(task)));
    threads.add(thread);
    thread.start();
  }

  /** Fails the group from any thread, also before it runs. Only the first error is kept. */
  public synchronized void fail(TrivetException error) {
    if (failure == null) {
      failure = error;
      threads.forEach(Thread::interrupt);
    }
  }

  private void runTask(Runnable task) {
    try {
      heapAccount.runTask(task);
    } catch (RuntimeException | Error e) {
      fail(TrivetException.from(e));
    } finally {
      synchronized (this) {
        threads.remove(Thread.currentThread());
        if (threads.isEmpty()) {
          completion.complete(null);
        }
      }
    }
  }
}
