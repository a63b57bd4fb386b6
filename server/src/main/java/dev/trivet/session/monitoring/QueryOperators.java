package dev.trivet.session.monitoring;

import dev.trivet.optimizer.explain.Explain;
import dev.trivet.optimizer.explain.OperatorRow;
import dev.trivet.pgcatalog.CatalogRow;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One query's rows of {@code system.query_operators}. */
record QueryOperators(long queryId, List<OperatorRow> operators) {
  static QueryOperators of(QueryRecord query, boolean isSuperuser) {
    return new QueryOperators(
        query.getId(),
        query
            .getProgress()
            .getVisibleProfile(isSuperuser)
            .map(profile -> Explain.listOperators(profile.plan(), profile.statistics()))
            .orElse(List.of()));
  }

  Stream<CatalogRow> streamRows() {
    return IntStream.range(0, operators.size()).mapToObj(this::describeOperator);
  }

  private CatalogRow describeOperator(int index) {
    CatalogRow row =
        new CatalogRow().setValue("query_id", queryId).setValue("operator_number", index + 1);
    JsonNode json = JsonMapper.shared().valueToTree(operators.get(index));
    json.forEachEntry((key, value) -> row.setValue(key, value.asString()));
    return row;
  }
}
