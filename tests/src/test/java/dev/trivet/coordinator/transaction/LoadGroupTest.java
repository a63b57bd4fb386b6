package dev.trivet.coordinator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.memory.CatalogBuilder.TableShape;
import dev.trivet.columnar.Domain;
import dev.trivet.io.message.Serialization;
import dev.trivet.storage.statistics.StatisticsDetail;
import dev.trivet.storage.statistics.TableStatistics;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadGroupTest {
  @Test
  void columnDetailsOfATransactionStayWithinTheirBudget() {
    TableStatistics exact =
        Serialization.fromBytes(TableShape.create(400).statistics().data(), TableStatistics.class);
    StatisticsDetail detail = StatisticsDetail.COLUMNS;
    long groupCount = 2 * detail.getBudgetBytes() / detail.getBytes(exact);
    List<LoadGroup> groups = new ArrayList<>();
    while (groups.size() < groupCount) {
      groups.add(new LoadGroup(/* firstLoad= */ null, exact));
      LoadGroup.limitSamples(groups);
    }

    assertThat(groups.stream().map(LoadGroup::getStatistics).mapToLong(detail::getBytes).sum())
        .isBetween(detail.getBudgetBytes() / 2, detail.getBudgetBytes());
    for (LoadGroup group : groups) {
      for (int index = 0; index < exact.columns().size(); index++) {
        Domain domain = group.getStatistics().columns().get(index).domain();
        assertThat(domain.union(exact.columns().get(index).domain())).isEqualTo(domain);
      }
    }
  }
}
