package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Orders a follower's appends with each other, with received snapshots and with changes of term.
 *
 * <p>Ratis checks a request's term under its monitor, but changes the log later, on an executor. So
 * an append is acknowledged only if the term is still the leader's after it, and every later vote
 * then sees its entries. And a candidate requests no vote until a pending append has ended, so no
 * append of an earlier term follows the entries that it writes as leader.
 */
final class AppendLock {
  private final Lock lock = new ReentrantLock(true);
  private final AtomicInteger pollCount = new AtomicInteger();
  private final Runnable onAppendEnded;

  /** {@code onAppendEnded} runs under the lock. */
  AppendLock(Runnable onAppendEnded) {
    this.onAppendEnded = onAppendEnded;
  }

  /**
   * A repeat waits for the lock, so it is not acknowledged while the first copy is being synced.
   */
  AppendEntriesReplyProto appendEntries(RaftServer server, AppendEntriesRequestProto request)
      throws IOException {
    AppendEntriesReplyProto reply =
        runExclusively(
            () -> {
              pollCount.set(1);
              try {
                return server.appendEntries(request);
              } finally {
                pollCount.set(0);
                onAppendEnded.run();
              }
            });
    if (reply.getResult() == AppendResult.SUCCESS) {
      checkTerm(server.getDivision(RaftMember.GROUP_ID), request.getLeaderTerm());
    }
    return reply;
  }

  <T> T runExclusively(CheckedSupplier<T, IOException> write) throws IOException {
    lock.lock();
    try {
      return write.get();
    } finally {
      lock.unlock();
    }
  }

  /** Must lie between a candidate's change of term and its requests for votes. */
  void awaitPendingWrite(Duration timeout) {
    try {
      if (!lock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new TrivetException(
            SqlState.CANNOT_CONNECT_NOW,
            "an append of an earlier term has not ended within " + timeout.toMillis() + " ms");
      }
      lock.unlock();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  /** Returns how often it has been called during the append that is running, if any. */
  int pollAppend() {
    return pollCount.getAndUpdate(count -> count == 0 ? 0 : count + 1);
  }

  /** Takes the monitor, because a vote reads the log before it changes the term. */
  private static void checkTerm(RaftServer.Division division, long leaderTerm) {
    synchronized (division) {
      long currentTerm = division.getInfo().getCurrentTerm();
      if (currentTerm != leaderTerm) {
        throw new TrivetException(
            SqlState.CANNOT_CONNECT_NOW,
            "term %d began during an append of term %d".formatted(currentTerm, leaderTerm));
      }
    }
  }
}
