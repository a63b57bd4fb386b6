package dev.trivet.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class SnapshotReferenceTest {
  private static final int LOAD_COUNT = 12;

  @Test
  void mergedAnswersEqualUnsplitAnswers(@TempDir Path cacheDirectory)
      throws IOException, SQLException {
    SiltmarkWorkload workload = new SiltmarkWorkload(0.2, 3);
    NewSales newSales = new NewSales(workload, Dataset.prepare(workload, cacheDirectory));
    for (int index = 0; index < LOAD_COUNT; index++) {
      newSales.generateFiles(index);
    }
    try (SnapshotReference reference = new SnapshotReference(newSales, LOAD_COUNT)) {
      for (Query query : new QueryMix(workload.getQueries()).getVariants()) {
        Answer expected = reference.computeUnsplitAnswer(query, LOAD_COUNT, LOAD_COUNT);
        Answer merged = reference.getAnswer(query, LOAD_COUNT);
        assertThat(new AnswerVerifier(query.sql(), expected).findDifference(merged))
            .as(query.sql())
            .isEmpty();
      }
      Query unfiltered = workload.getQueries().getFirst();
      assertThat(reference.getAnswer(unfiltered, LOAD_COUNT))
          .isNotEqualTo(reference.getAnswer(unfiltered, LOAD_COUNT - 1));
    }
  }

  @Test
  void basketsWithoutTheirSalesAreAcceptedOnlyDuringTheirLoad(@TempDir Path cacheDirectory)
      throws IOException, SQLException {
    SiltmarkWorkload workload = new SiltmarkWorkload(0.02, 3);
    NewSales newSales = new NewSales(workload, Dataset.prepare(workload, cacheDirectory));
    newSales.generateFiles(0);
    Query query =
        new Query(
            "+counts",
            "SELECT (SELECT count(*) FROM baskets) AS a, (SELECT count(*) FROM sales) AS b");
    try (SnapshotReference reference = new SnapshotReference(newSales, 1)) {
      Answer basketsOnly = reference.computeUnsplitAnswer(query, 1, 0);
      Answer salesOnly = reference.computeUnsplitAnswer(query, 0, 1);
      assertThat(reference.findFailure(new Outcome(query, 0, 0, basketsOnly, "", 0, 1))).isEmpty();
      assertThat(reference.findFailure(new Outcome(query, 0, 0, basketsOnly, "", 0, 0)))
          .isPresent();
      assertThat(reference.findFailure(new Outcome(query, 0, 0, basketsOnly, "", 1, 1)))
          .isPresent();
      assertThat(reference.findFailure(new Outcome(query, 0, 0, salesOnly, "", 0, 1))).isPresent();
    }
  }
}
