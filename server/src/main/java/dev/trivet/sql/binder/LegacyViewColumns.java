package dev.trivet.sql.binder;

import dev.trivet.catalog.View;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Keeps the columns of a view of catalog format 1 or 2 in their positions. If a view that it reads
 * gained columns then, its {@code *} has grown, which would shift the columns after that.
 */
final class LegacyViewColumns {
  private LegacyViewColumns() {}

  /** Returns {@code bound} with the items after the last star of {@code query} where they were. */
  static Relation restoreOrder(View view, QueryBody query, Relation bound) {
    int storedCount = view.columnNames().size();
    int trailingCount = countItemsAfterStar(query);
    if (view.timeZone() != null
        || trailingCount >= storedCount
        || bound.columns().size() <= storedCount) {
      return bound;
    }
    int startIndex = storedCount - trailingCount;
    return new Relation(
        bound.plan(),
        rotateTail(bound.columns(), startIndex, trailingCount),
        rotateTail(bound.names(), startIndex, trailingCount),
        bound.order(),
        bound.resultOrder(),
        Map.of());
  }

  private static int countItemsAfterStar(QueryBody body) {
    return switch (body) {
      case Query query -> countItemsAfterStar(query.body());
      case QueryBody.SetOperation operation -> countItemsAfterStar(operation.operands().getFirst());
      case QueryBody.SelectBlock block ->
          (int)
              block.items().reversed().stream()
                  .takeWhile(item -> !(item.expression() instanceof SqlExpression.Star))
                  .count();
      case QueryBody.ValueRows _ -> 0;
    };
  }

  private static <T> List<T> rotateTail(List<T> elements, int startIndex, int distance) {
    List<T> rotated = new ArrayList<>(elements);
    Collections.rotate(rotated.subList(startIndex, rotated.size()), distance);
    return rotated;
  }
}
