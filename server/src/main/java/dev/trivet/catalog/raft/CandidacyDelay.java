package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Keeps a member from supporting another candidate, itself included, while it stores a vote and for
 * as long again. The first candidate may have an equally slow disk, and sends nothing while it
 * syncs.
 */
final class CandidacyDelay {
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  private ByteString candidateId = ByteString.EMPTY;
  private int pendingVoteCount;
  private long endNanos = System.nanoTime();

  /** Returns the argument for {@link #endVote}. */
  synchronized long beginVote(RequestVoteRequestProto request) {
    candidateId = request.getServerRequest().getRequestorId();
    pendingVoteCount++;
    return System.nanoTime();
  }

  synchronized void endVote(long startNanos) {
    pendingVoteCount--;
    long nowNanos = System.nanoTime();
    long delayNanos = Math.min(nowNanos - startNanos, MAX_DELAY_NANOS);
    endNanos = nowNanos + Math.max(endNanos - nowNanos, delayNanos);
  }

  /** Throws if {@code request} would start another candidacy too early. */
  synchronized void checkElapsed(RequestVoteRequestProto request) {
    if (request.getPreVote()
        && !request.getServerRequest().getRequestorId().equals(candidateId)
        && (pendingVoteCount > 0 || System.nanoTime() - endNanos < 0)) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW, "the election of another candidate may still succeed");
    }
  }
}
