package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.catalog.View;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.io.message.Serialization;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.StatementContext;
import dev.trivet.sql.binder.BoundQuery;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Hashes a statement together with the versions of the tables and views that it reads. */
final class SourceHash {
  private record Source(
      String sql,
      List<Constant> parameters,
      String userName,
      String zoneId,
      List<String> relations) {}

  private SourceHash() {}

  static long computeHash(String sql, BoundQuery query, StatementContext context) {
    byte[] bytes =
        Serialization.toBytes(
            new Source(
                sql,
                context.getParameters().getValues(),
                context.getAccess().getRole().name(),
                context.getTimeZone().getId(),
                describeRelations(query.relationIds(), context.getSnapshot().getState())));
    return KeyHasher.hashBytes(bytes, 0, bytes.length);
  }

  private static List<String> describeRelations(Collection<Long> ids, CatalogState state) {
    return ids.stream()
        .flatMap(id -> state.findRelation(id).stream())
        .sorted(Comparator.comparing(StoredRelation::getKey))
        .map(relation -> describeRelation(relation, state))
        .toList();
  }

  /** Committed labels store the hash, so this text is part of the catalog format. */
  private static String describeRelation(StoredRelation relation, CatalogState state) {
    return switch (relation) {
      case Table table -> {
        TableWatermark origin = table.getOriginalWatermark();
        yield List.of(
                origin.tableId(), origin.rowsVersion(), origin.alterationCount(), table.layout())
            .toString();
      }
      case View view ->
          "View[name=%s, sql=%s, columnNames=%s, dependencies=%s, timeZone=%s, visibleColumnCounts=%s]%s"
              .formatted(
                  view.name(),
                  view.sql(),
                  view.columnNames(),
                  view.dependencies(),
                  view.timeZone(),
                  view.visibleColumnCounts(),
                  describeRelations(view.dependencyIds(), state));
    };
  }
}
