package dev.trivet.knownbugs;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void passesOnlyForTheExpectedSymptom() {
    assertThatCode(() -> assertBugShows(1, "lost \\d+ rows", () -> fail("lost 7 rows")))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> assertBugShows(1, "lost \\d+ rows", () -> fail("no connection")))
        .hasMessageContaining("does not match");
    assertThatThrownBy(() -> assertBugShows(1, "lost \\d+ rows", () -> {}))
        .hasMessageContaining("no longer shows");
  }
}
