package dev.trivet.storage.repair;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.file.DeletedSections;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A section that no replica could supply, as the message of an error carries it between nodes. */
public record UnreadableSection(long loadId, int bucket) {
  /** The prefix is greedy, so that a table's name cannot supply the match. */
  private static final Pattern MESSAGE =
      Pattern.compile(".* can supply bucket (\\d{1,9}) of load (-?\\d{1,19}): \\{", Pattern.DOTALL);

  private static final Pattern MISSING_ON_ALL_REPLICAS =
      Pattern.compile(
          MESSAGE.pattern() + "([^=]+=" + DeletedSections.MISSING_MESSAGE + ")+}.*",
          Pattern.DOTALL);

  /** Returns the section that {@code error} reports as missing or damaged on every replica. */
  public static Optional<UnreadableSection> parseError(TrivetException error) {
    Matcher matcher = MESSAGE.matcher(error.getMessage());
    return error.getSqlState() == SqlState.DATA_CORRUPTED && matcher.lookingAt()
        ? Optional.of(
            new UnreadableSection(
                Long.parseLong(matcher.group(2)), Integer.parseInt(matcher.group(1))))
        : Optional.empty();
  }

  /**
   * Returns {@code error}, but as an expired snapshot if every replica lacks a section of an
   * obsolete load. Workers forget that they have deleted a section when they restart.
   */
  public static TrivetException translateDeletedSection(
      TrivetException error, LongPredicate isLoadObsolete) {
    return parseError(error).filter(section -> isLoadObsolete.test(section.loadId)).isPresent()
            && MISSING_ON_ALL_REPLICAS.matcher(error.getMessage()).matches()
        ? new TrivetException(
            SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: " + error.getMessage(), error)
        : error;
  }

  TrivetException createError(SqlState state, String owner, Map<String, String> failuresByNode) {
    return new TrivetException(
        state,
        "no replica of %s can supply bucket %d of load %d: %s"
            .formatted(owner, bucket, loadId, failuresByNode));
  }
}
