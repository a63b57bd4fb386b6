package dev.trivet.benchmark.shapes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Workload.Query;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdHocJoinGeneratorTest {
  @Test
  void generatesJoinsOfSixToTenTablesThatDependOnTheSeed() {
    List<Query> queries = AdHocJoinGenerator.generateQueries(1);
    assertThat(queries)
        .hasSize(30)
        .isEqualTo(AdHocJoinGenerator.generateQueries(1))
        .doesNotContainAnyElementsOf(AdHocJoinGenerator.generateQueries(2))
        .allSatisfy(
            query ->
                assertThat(query.sql().lines().filter(line -> line.startsWith("JOIN")))
                    .hasSizeBetween(5, 9));
  }
}
