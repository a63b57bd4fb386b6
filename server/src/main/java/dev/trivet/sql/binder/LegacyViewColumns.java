package dev.trivet.sql.binder;

import dev.trivet.catalog.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps the columns of a view of catalog format 1 or 2 in their positions. If a view that it reads
 * gained columns then, its {@code *} has grown, which would shift the columns after that.
 */
final class LegacyViewColumns {
  private LegacyViewColumns() {}

  /** Returns the bound {@code query} of {@code view}, with the columns that it has gained last. */
  static Relation restoreOrder(View view, Relation query) {
    List<String> boundNames = query.names();
    List<String> storedNames = view.columnNames();
    if (view.timeZone() != null
        || Set.copyOf(boundNames).size() < boundNames.size()
        || !boundNames.stream().filter(storedNames::contains).toList().equals(storedNames)) {
      return query;
    }
    List<String> names =
        Stream.concat(storedNames.stream(), boundNames.stream()).distinct().toList();
    return new Relation(
        query.plan(),
        names.stream().map(name -> query.columns().get(boundNames.indexOf(name))).toList(),
        names,
        query.order(),
        query.resultOrder(),
        Map.of());
  }
}
