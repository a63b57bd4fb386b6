package dev.trivet.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotReferenceTest {
  @TempDir Path cacheDirectory;

  @Test
  void oracleEqualsDuckDbOnEveryVariant() throws IOException, SQLException {
    compareWithDuckDb(0.01, 1, 0);
  }

  /** From 334 loads on, new sales reach the quarter of q10. The last snapshot goes back in time. */
  @ParameterizedTest
  @Tag("external")
  @CsvSource({"0.0001, -4", "0.03, 2", "0.06, 3", "0.2, 9007199254740993"})
  void oracleEqualsDuckDbOnEveryVariantAndSnapshot(double scaleFactor, long seed)
      throws IOException, SQLException {
    compareWithDuckDb(scaleFactor, seed, 0, 1100, 12);
  }

  @Test
  void oracleWritesNoFileOfRowsAndLeavesOtherQueriesToDuckDb() throws IOException, SQLException {
    SiltmarkWorkload workload = new SiltmarkWorkload(0.001, 3);
    Dataset dataset = Dataset.prepare(workload, cacheDirectory);
    Query query = workload.getQueries().getFirst();
    assertThat(dataset.getReferenceAnswer(query).rows()).hasSizeGreaterThan(1);
    assertThat(cacheDirectory.resolve(dataset.getName())).doesNotExist();
    Query edited = new Query(query.name(), query.sql() + " LIMIT 1");
    assertThat(dataset.getReferenceAnswer(edited).rows()).hasSize(1);
  }

  @Test
  void basketsWithoutTheirSalesAreAcceptedOnlyDuringTheirLoad() throws IOException, SQLException {
    SnapshotReference reference = createReference(0.005, 3);
    Query query =
        new Query(
            "+counts",
            "SELECT (SELECT count(*) FROM baskets) AS a, (SELECT count(*) FROM sales) AS b");
    Answer basketsOnly = reference.getDuckDbAnswer(query, 1, 0);
    Answer salesOnly = reference.getDuckDbAnswer(query, 0, 1);
    assertThat(reference.findFailure(new Outcome(query, 0, 0, basketsOnly, "", 0, 1))).isEmpty();
    assertThat(reference.findFailure(new Outcome(query, 0, 0, basketsOnly, "", 0, 0))).isPresent();
    assertThat(reference.findFailure(new Outcome(query, 0, 0, basketsOnly, "", 1, 1))).isPresent();
    assertThat(reference.findFailure(new Outcome(query, 0, 0, salesOnly, "", 0, 1))).isPresent();
  }

  private void compareWithDuckDb(double scaleFactor, long seed, int... loadCounts)
      throws IOException, SQLException {
    SnapshotReference reference = createReference(scaleFactor, seed);
    List<Query> queries = reference.newSales().workload().getQueries();
    Set<Answer> firstQueryAnswers = new HashSet<>();
    for (int loadCount : loadCounts) {
      for (Query query : new QueryMix(queries).getVariants()) {
        String description = loadCount + " loads: " + query.sql();
        assertThat(reference.newSales().dataset().findOracle(query)).as(description).isPresent();
        Answer duckDb = reference.getDuckDbAnswer(query, loadCount, loadCount);
        Answer oracle = reference.getAnswer(query, loadCount);
        assertThat(new AnswerVerifier(query.sql(), oracle).findDifference(duckDb))
            .as(description)
            .isEmpty();
        if (!oracle.holdsChecksum()) {
          assertThat(oracle.columnNames()).isEqualTo(duckDb.columnNames());
        }
        if (scaleFactor >= 0.1) {
          assertThat(duckDb.rows()).as(description).isNotEmpty();
        }
      }
      firstQueryAnswers.add(reference.getAnswer(queries.getFirst(), loadCount));
    }
    assertThat(firstQueryAnswers).hasSize(loadCounts.length);
  }

  private SnapshotReference createReference(double scaleFactor, long seed) {
    SiltmarkWorkload workload = new SiltmarkWorkload(scaleFactor, seed);
    return new SnapshotReference(new NewSales(workload, Dataset.prepare(workload, cacheDirectory)));
  }
}
