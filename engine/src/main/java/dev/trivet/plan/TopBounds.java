package dev.trivet.plan;

import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Unary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where a fragment that keeps only its first {@code limit} rows can drop the others early.
 *
 * <p>Once {@code limit} rows have reached the sort on any tasks, the last of them is a threshold. A
 * row further up the probe pipeline is dropped if its key would follow the threshold whatever the
 * remaining joins add to it (journal/top-threshold.md).
 *
 * @param source the input of the sort, whose keys set the threshold
 * @param bounds for {@code source} and some nodes below it, by identity, the key that comes first
 *     in sort order among those that an output row can still get
 */
public record TopBounds(
    PlanNode source, SortKey key, int limit, IdentityHashMap<PlanNode, Expression> bounds) {
  private static final int MAX_LIMIT = 10_000;

  /** Returns the bounds for the lowest limited sort on the probe pipeline of {@code root}. */
  public static Optional<TopBounds> find(PlanNode root) {
    Optional<TopBounds> lower =
        root instanceof Join || root instanceof Unary
            ? find(root.children().getFirst())
            : Optional.empty();
    return lower.or(
        () ->
            switch (root) {
              case TopFilter top -> derive(top.input(), top.key(), top.limit());
              case Sort sort
                  when !sort.keys().isEmpty() && sort.limit() <= MAX_LIMIT - sort.offset() ->
                  derive(sort.input(), sort.keys().getFirst(), sort.offset() + sort.limit());
              default -> Optional.empty();
            });
  }

  /** Returns whether rows may be dropped at or below {@code node}. */
  public boolean affects(PlanNode node) {
    return bounds.containsKey(node) || node.children().stream().anyMatch(this::affects);
  }

  private static Optional<TopBounds> derive(PlanNode source, SortKey key, long limit) {
    if (limit < 1 || limit > MAX_LIMIT || !key.column().type().isOrderedLong()) {
      return Optional.empty();
    }
    List<PlanNode> pipeline = new ArrayList<>();
    Map<Column, Domain> columnDomains = new HashMap<>();
    Map<Column, Expression> definitions = new HashMap<>();
    Domains domains = new Domains();
    for (PlanNode node = source; node != null; node = findFilterableInput(node)) {
      pipeline.add(node);
      List<Field> fields = domains.deriveFields(node);
      for (int i = 0; i < fields.size(); i++) {
        Column column = node.outputs().get(i);
        columnDomains.putIfAbsent(column, fields.get(i).domain());
        if (node instanceof Project project && !project.expressions().get(i).equals(column)) {
          definitions.put(column, project.expressions().get(i));
        }
      }
    }
    IdentityHashMap<PlanNode, Expression> bounds = new IdentityHashMap<>();
    Expression previous = null;
    for (PlanNode node : pipeline.reversed()) {
      Expression bound =
          new KeyBounder(key, columnDomains, definitions, node.outputs()).findBound();
      if (bound != null && !bound.equals(previous) && !(node instanceof Project)) {
        bounds.put(node, bound);
      }
      previous = bound;
    }
    // With no bound below the sort, the tasks gain too little from sharing a threshold.
    return bounds.isEmpty() || (pipeline.size() == 1 && !(source instanceof PlanNode.Scan))
        ? Optional.empty()
        : Optional.of(new TopBounds(source, key, (int) limit, bounds));
  }

  /** Returns the input from which dropping a row drops only that row's own outputs. */
  private static @Nullable PlanNode findFilterableInput(PlanNode node) {
    return switch (node) {
      case Filter _, Project _, PerBucket _, Exchange _ -> node.children().getFirst();
      case Join join when !join.type().tracksRightMatches() && join.type() != JoinType.SINGLE ->
          join.left();
      default -> null;
    };
  }
}
