package dev.trivet.pgcatalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogDefinitionsTest {
  @ParameterizedTest
  @CsvSource({"2, 489", "5, 491", "6, 615"})
  void storedViewsSeeTheColumnsOfTheirFormat(int systemVersion, int expectedCount) {
    assertThat(
            CatalogDefinitions.TABLES.keySet().stream()
                .flatMap(name -> CatalogDefinitions.listColumnNames(name, systemVersion).stream()))
        .as("each new column of tables.properties must be listed in added-columns.properties")
        .hasSize(expectedCount);
  }
}
