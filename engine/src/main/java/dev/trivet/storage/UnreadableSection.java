package dev.trivet.storage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A section that no replica could supply, as the message of an error carries it between nodes. */
public record UnreadableSection(long loadId, int bucket) {
  /** The prefix is greedy, so that a table's name cannot supply the match. */
  private static final Pattern MESSAGE =
      Pattern.compile(".* can supply bucket (\\d{1,9}) of load (-?\\d{1,19}): \\{", Pattern.DOTALL);

  /** Returns the section that {@code error} reports as missing or damaged on every replica. */
  public static Optional<UnreadableSection> parseError(TrivetException error) {
    Matcher matcher = MESSAGE.matcher(error.getMessage());
    return error.getSqlState() == SqlState.DATA_CORRUPTED && matcher.lookingAt()
        ? Optional.of(
            new UnreadableSection(
                Long.parseLong(matcher.group(2)), Integer.parseInt(matcher.group(1))))
        : Optional.empty();
  }

  TrivetException createError(SqlState state, String owner, Map<String, String> failuresByNode) {
    return new TrivetException(
        state,
        "no replica of %s can supply bucket %d of load %d: %s"
            .formatted(owner, bucket, loadId, failuresByNode));
  }
}
