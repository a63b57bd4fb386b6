package dev.trivet.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.sql.TestCatalogs;
import dev.trivet.sql.TestSession;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A catalog from before identifiers were truncated can have names that differ only after byte 63.
 */
final class StoredLongNamesTest {
  private static final String FIRST = "a".repeat(63) + "_first";
  private static final String SECOND = "a".repeat(63) + "_second";
  private static final String VIEW = "a".repeat(63) + "_view";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT #_first FROM (SELECT 'x' AS #_other) s) FROM #_first",
        "WITH #_other AS (SELECT 'x') SELECT * FROM #_first"
      })
  void aliasesOfAStoredViewCaptureNoNameThatDiffersAfterTheLimit(String sql) {
    TableLayout layout =
        TableLayout.of(
            List.of(new TableLayout.ColumnLayout(FIRST, DataType.INTEGER, false)),
            TableLayout.Distribution.RANDOM,
            List.of());
    CatalogSnapshot snapshot =
        CatalogSnapshot.of(
            Placement.create(List.of(new Placement.Node("w0", "a", 1))),
            List.of(Table.createEmpty(1, FIRST, layout)),
            List.of(new View("v", sql.replace("#", "a".repeat(63)), List.of("c"), List.of(FIRST))));

    assertThat(TestCatalogs.bindQuery(snapshot, "TABLE v").declaredTypes())
        .containsExactly(DataType.INTEGER);
  }

  @Test
  void resolvesWholeNames() {
    List<String> names = List.of(FIRST, SECOND);
    TableLayout layout =
        TableLayout.of(
            names.stream()
                .map(name -> new TableLayout.ColumnLayout(name, DataType.INTEGER, false))
                .toList(),
            TableLayout.Distribution.RANDOM,
            List.of());
    Table second = Table.createEmpty(2, SECOND, layout);
    CatalogSnapshot snapshot =
        CatalogSnapshot.of(
            Placement.create(
                List.of(new Placement.Node("w0", "a", 1), new Placement.Node("w1", "b", 1))),
            List.of(Table.createEmpty(1, FIRST, layout), second),
            List.of(
                new View(
                    VIEW,
                    "SELECT %s, %s FROM %2$s".formatted(FIRST, SECOND),
                    names,
                    List.of(SECOND))));

    for (String relation : List.of(FIRST, SECOND, VIEW)) {
      BoundQuery query =
          TestCatalogs.bindQuery(snapshot, "SELECT %s.%s, * FROM %1$s".formatted(relation, SECOND));
      StoredRelation resolved =
          TestSession.INSTANCE
              .createResolver(snapshot)
              .getRelation(new QualifiedName(null, relation, 0));
      assertThat(query.relationIds()).containsExactly(resolved.id());
      assertThat(query.names()).containsExactly(SECOND, FIRST, SECOND);
      assertThat(resolved.name()).isEqualTo(relation);
    }
    assertThat(TableDefinitions.findColumnIndexes(second, List.of(SECOND))).containsExactly(1);
  }
}
