package dev.trivet.execution.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EarlyRequestPolicyTest {
  private static final List<Integer> ASCENDING_SCORES = IntStream.range(0, 1000).boxed().toList();

  @Test
  void fewRequestsIncludeTheBestRows() {
    List<Integer> scores = new ArrayList<>(ASCENDING_SCORES);
    Collections.shuffle(scores, new Random(1));
    assertThat(listRequestedScores(scores)).contains(999, 998, 997, 996).hasSizeLessThan(60);
  }

  @Test
  void ascendingOrEqualScoresCauseFewRequests() {
    assertThat(listRequestedScores(ASCENDING_SCORES)).hasSizeLessThan(100);
    assertThat(listRequestedScores(Collections.nCopies(1000, 7))).hasSize(6);
  }

  /** Each score is that of one interval, and also the index of its row's owner. */
  private static List<Integer> listRequestedScores(List<Integer> scores) {
    EarlyRequestPolicy policy = new EarlyRequestPolicy(4, 10);
    List<Integer> owners = new ArrayList<>();
    for (int score : scores) {
      owners.add(policy.recordBatch(5, score, score));
      owners.add(policy.recordBatch(5, -1, 0));
    }
    return owners.stream().filter(owner -> owner != EarlyRequestPolicy.NO_OWNER).toList();
  }
}
