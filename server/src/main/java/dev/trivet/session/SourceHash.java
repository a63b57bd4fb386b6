package dev.trivet.session;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.io.Serialization;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.binder.BoundQuery;
import java.util.Collection;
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
                context.getUserName(),
                context.getTimeZone().getId(),
                describeRelations(query.relationNames(), context.getSnapshot().getState())));
    return KeyHasher.hashBytes(bytes, 0, bytes.length);
  }

  private static List<String> describeRelations(Collection<String> names, CatalogState state) {
    return names.stream().sorted().map(name -> describeRelation(name, state)).toList();
  }

  private static String describeRelation(String name, CatalogState state) {
    Table table = state.tables().get(name);
    if (table != null) {
      return List.of(table.id(), table.rowsVersion(), table.alterationCount(), table.layout())
          .toString();
    }
    View view = state.views().get(name);
    return view == null ? name : view.toString() + describeRelations(view.dependencies(), state);
  }
}
