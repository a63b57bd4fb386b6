package dev.trivet.catalog.raft;

import dev.trivet.catalog.Change;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the Raft log. It may be submitted many times and is applied once.
 *
 * @param idOffset that of the submitting process; 0 in formats 1 and 2
 * @param baseVersion a version from before its first submission
 * @param clockMicros the submitter's time since 1970-01-01 UTC; 0 in formats 1 to 5
 * @param part null unless {@code changes} are a part of a commit that needs several entries
 */
record CatalogEntry(
    UUID requestId,
    long idOffset,
    long baseVersion,
    List<Change> changes,
    long clockMicros,
    @Nullable Part part) {
  /**
   * The position of an entry in a multipart commit, whose last entry applies the changes of all.
   * The earlier ones are kept only while the load {@code loadId} runs.
   */
  record Part(long loadId, int index, int partCount) {
    boolean isLast() {
      return index == partCount - 1;
    }
  }

  /** What applying an entry did. {@code sqlState} is null if its changes took effect. */
  record Outcome(UUID requestId, long version, @Nullable SqlState sqlState, String message) {
    long getVersionOrThrow() {
      if (sqlState != null) {
        throw new TrivetException(sqlState, message);
      }
      return version;
    }
  }
}
