package dev.trivet.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswerVerifierTest {
  private final AnswerVerifier verifier =
      new AnswerVerifier(
          "SELECT t.name, t.total, t.mean FROM t ORDER BY t.total DESC",
          createAnswer("a,9,0.5", "b,7,0.5", "b,7,0.5", "c,7,0.25"));

  @Test
  void acceptsAnyOrderOfTiesAndRoundingOfFloats() {
    assertThat(
            verifier.findDifference(
                createAnswer("a,9,0.50000000000001", "c,7,0.25", "b,7,0.5", "b,7,0.5")))
        .isEmpty();
  }

  @Test
  void rejectsWrongOrder() {
    assertThat(verifier.findDifference(createAnswer("b,7,0.5", "a,9,0.5", "b,7,0.5", "c,7,0.25")))
        .hasValue("order at row 1: expected [a, 9, 0.5], got [b, 7, 0.5]");
  }

  @Test
  void rejectsWrongMultiplicityOrValue() {
    assertThat(verifier.findDifference(createAnswer("a,9,0.5", "b,7,0.5", "c,7,0.25", "c,7,0.25")))
        .isPresent();
    assertThat(
            verifier.findDifference(createAnswer("a,9,0.500001", "b,7,0.5", "b,7,0.5", "c,7,0.25")))
        .isPresent();
    assertThat(
            verifier.findDifference(
                createAnswer("a,9.00000000000001,0.5", "b,7,0.5", "b,7,0.5", "c,7,0.25")))
        .isPresent();
    assertThat(verifier.findDifference(createAnswer("a,9,0.5"))).hasValue("expected 4 rows, got 1");
  }

  @Test
  void checksumAcceptsOnlyTheSameMultiset() {
    AnswerVerifier checksum =
        new AnswerVerifier(
            "SELECT * FROM t", createAnswer("a,9,1", "b,7,1", "b,7,1", "c,8,2").toChecksum());
    assertThat(checksum.findDifference(createAnswer("b,7,1", "c,8,2", "b,7,1", "a,9,1"))).isEmpty();
    assertThat(
            List.of(
                createAnswer("a,9,1", "c,8,2"),
                createAnswer("a,9,1", "a,9,1", "a,9,1", "c,8,2"),
                createAnswer("a,8,1", "b,7,1", "b,7,1", "c,9,2"),
                createAnswer("a,1,9", "b,7,1", "b,7,1", "c,8,2"),
                createAnswer("a9,,1", "b,7,1", "b,7,1", "c,8,2")))
        .allMatch(answer -> checksum.findDifference(answer).isPresent());
  }

  private static Answer createAnswer(String... rows) {
    return new Answer(
        List.of("name", "total", "mean"),
        List.of(false, false, true),
        Arrays.stream(rows).map(row -> List.of(row.split(",", -1))).toList());
  }
}
