package dev.trivet.storage.file;

import dev.trivet.columnar.ErrorDetail;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntPredicate;

/**
 * The sections that the leader has most recently had this worker delete. Only a snapshot whose
 * lease has expired reads one, which is no sign of corruption. Thread-safe.
 */
public final class DeletedSections {

  private static final int MAX_DELETION_COUNT = 16_384;

  private record Deletion(long loadId, IntPredicate buckets) {}

  private final Deque<Deletion> deletions = new ArrayDeque<>();

  synchronized void addSections(long loadId, IntPredicate buckets) {
    if (deletions.size() == MAX_DELETION_COUNT) {
      deletions.remove();
    }
    deletions.add(new Deletion(loadId, buckets));
  }

  synchronized TrivetException createMissingError(long loadId, int bucket) {
    return deletions.stream()
            .anyMatch(deletion -> deletion.loadId == loadId && deletion.buckets.test(bucket))
        ? new TrivetException(
            SqlState.SNAPSHOT_TOO_OLD,
            "snapshot too old: the section was deleted while the session's coordinator was unreachable")
        : TrivetException.ofDetail(
            SqlState.UNDEFINED_FILE,
            "the node does not store the section",
            new ErrorDetail.MissingSection());
  }
}
