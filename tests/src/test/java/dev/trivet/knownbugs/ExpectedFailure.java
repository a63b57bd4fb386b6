package dev.trivet.knownbugs;

import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.regex.Pattern;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks the check of a promise as expected to fail, because of a bug in the README's list. */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Runs {@code promiseCheck}, which asserts the correct behavior. Fails if it passes, or if its
   * failure does not contain {@code symptomPattern}.
   */
  public static void assertBugShows(
      int bugId, String symptomPattern, ThrowingCallable promiseCheck) {
    Throwable failure = catchThrowable(promiseCheck);
    if (failure == null) {
      throw new AssertionError(
          "bug %d no longer shows: make this an ordinary test and remove it from docs/known-issues.md"
              .formatted(bugId));
    }
    if (!Pattern.compile(symptomPattern, Pattern.DOTALL).matcher(failure.toString()).find()) {
      throw new AssertionError(
          "the failure of bug %d does not match symptomPattern=%s".formatted(bugId, symptomPattern),
          failure);
    }
  }
}
