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
 * @param exchangeBounds the same for the rows of exchanges, by identifier, also where the bound has
 *     not changed
 */
public record TopBounds(
    PlanNode source,
    SortKey key,
    int limit,
    IdentityHashMap<PlanNode, Expression> bounds,
    Map<Integer, Expression> exchangeBounds) {
  private static final int MAX_LIMIT = 10_000;

  /** Returns the bounds for the lowest limited sort on the probe pipeline of {@code root}. */
  public static Optional<TopBounds> find(PlanNode root) {
    Optional<TopBounds> lower =
        root instanceof Join || root instanceof Unary
            ? find(root.children().getFirst())
            : Optional.empty();
    return lower.or(
        () ->
            findKey(root).flatMap(key -> derive(root.children().getFirst(), key, getLimit(root))));
  }

  /** Returns the first key of {@code node}, if it is a limited sort that can have a threshold. */
  public static Optional<SortKey> findKey(PlanNode node) {
    Optional<SortKey> key =
        switch (node) {
          case TopFilter top -> Optional.of(top.key());
          case Sort sort when sort.limit() <= MAX_LIMIT - sort.offset() ->
              sort.keys().stream().findFirst();
          default -> Optional.empty();
        };
    return key.filter(
        first ->
            first.column().type().isOrderedLong()
                && getLimit(node) >= 1
                && getLimit(node) <= MAX_LIMIT);
  }

  /**
   * Returns the fraction of the range of {@code key} that a typical row can still reach, given its
   * {@code knownColumns}. It is 1 if they give no bound.
   *
   * @param domains those of the columns of {@code definition}, which computes the key
   */
  public static double estimateUndeterminedFraction(
      SortKey key, Expression definition, Map<Column, Domain> domains, List<Column> knownColumns) {
    return new KeyBounder(key, domains, Map.of(), knownColumns)
        .estimateUndeterminedFraction(definition);
  }

  /** Returns whether rows may be dropped at or below {@code node}. */
  public boolean affects(PlanNode node) {
    return bounds.containsKey(node)
        || (node instanceof Exchange exchange && exchangeBounds.containsKey(exchange.id()))
        || node.children().stream().anyMatch(this::affects);
  }

  private static long getLimit(PlanNode node) {
    return node instanceof Sort sort ? sort.offset() + sort.limit() : ((TopFilter) node).limit();
  }

  private static Optional<TopBounds> derive(PlanNode source, SortKey key, long limit) {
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
    Map<Integer, Expression> exchangeBounds = new HashMap<>();
    Expression previous = null;
    for (PlanNode node : pipeline.reversed()) {
      Expression bound =
          new KeyBounder(key, columnDomains, definitions, node.outputs()).findBound();
      if (bound != null && !bound.equals(previous) && !(node instanceof Project)) {
        bounds.put(node, bound);
      }
      if (bound != null && node instanceof Exchange exchange) {
        exchangeBounds.put(exchange.id(), bound);
      }
      previous = bound;
    }
    // With no bound below the sort, the tasks gain too little from sharing a threshold.
    return bounds.isEmpty() || (pipeline.size() == 1 && !(source instanceof PlanNode.Scan))
        ? Optional.empty()
        : Optional.of(new TopBounds(source, key, (int) limit, bounds, exchangeBounds));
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
