package dev.trivet.execution.slice;

import dev.trivet.execution.slice.Restriction.Build;
import dev.trivet.execution.slice.Restriction.Target;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Routing;
import dev.trivet.plan.RuntimeChoices;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Follows columns through a plan, to the scans that bound them and to those that they restrict. */
record RangeTracer(ToLongFunction<Scan> tableRowCounts, RuntimeChoices choices) {
  /** A smaller build side fits the CPU's caches, or nearly. */
  private static final long MIN_BUILD_ROW_COUNT = 1 << 20;

  /** The largest table that maps one dimension to another. */
  private static final long MAX_BRIDGE_ROW_COUNT = 1 << 17;

  static boolean hasOrderedKey(JoinKey key) {
    return !key.nullSafe()
        && key.left().type().isOrderedLong()
        && key.right().type().isOrderedLong();
  }

  boolean isForced() {
    return choices.forces(Choice.SLICES);
  }

  /** Returns whether the build side of {@code join} is too large to be held whole without need. */
  boolean hasLargeBuild(Join join) {
    return SliceRegion.listPath(join.right()).getLast() instanceof Scan scan
        && tableRowCounts.applyAsLong(scan) >= MIN_BUILD_ROW_COUNT;
  }

  /**
   * Returns a dimension of the probe scan that has each non-NULL value of an output of {@code
   * node}.
   */
  Optional<Dimension> traceDimension(PlanNode node, Column column) {
    if (node instanceof Scan) {
      return Optional.of(new Dimension(column, null));
    }
    if (node instanceof Project project) {
      return findSource(project, column).flatMap(source -> traceDimension(project.input(), source));
    }
    if (!(node instanceof Join join) || join.left().outputs().contains(column)) {
      return traceDimension(node.children().getFirst(), column);
    }
    Optional<JoinKey> equalKey = findBuildKey(join, column);
    if (equalKey.isPresent()) {
      return traceDimension(join.left(), equalKey.get().left());
    }
    return join.keys().stream()
        .filter(RangeTracer::hasOrderedKey)
        .findFirst()
        .flatMap(
            key ->
                traceDimension(join.left(), key.left())
                    .flatMap(source -> mapDimension(join, source, key.right(), column)));
  }

  /** Returns the restriction of a build side by {@code key}, if it is possible and worthwhile. */
  Optional<Build> restrictBuild(Join join, JoinKey key, Dimension dimension) {
    return hasOrderedKey(key)
            && (isForced() || join.type().tracksRightMatches() || hasLargeBuild(join))
        ? restrictRows(new Target(join.right(), key.right(), dimension))
            .map(rows -> new Build(join, key, dimension, rows))
        : Optional.empty();
  }

  /**
   * Follows the column of {@code output} down to a scan. The nodes on the way run in each slice.
   */
  Optional<Restriction> restrictRows(Target output) {
    List<Target> outputFilters = new ArrayList<>();
    List<Target> groupings = new ArrayList<>();
    List<Build> builds = new ArrayList<>();
    Target target = output;
    while (target != null && isRepeatable(target.node())) {
      if (target.node() instanceof Scan) {
        return Optional.of(new Restriction(target, outputFilters, groupings, builds));
      }
      if (target.node() instanceof Aggregate) {
        groupings.add(target);
      }
      target =
          target.node() instanceof Join join
              ? restrictJoin(join, target, outputFilters, builds)
              : restrictInput(target);
    }
    return Optional.empty();
  }

  /** Returns the image of {@code source}, if one small scan supplies both build columns. */
  private Optional<Dimension> mapDimension(Join join, Dimension source, Column from, Column to) {
    List<PlanNode> buildPath = SliceRegion.listPath(join.right());
    return buildPath.getLast() instanceof Scan scan
            && tableRowCounts.applyAsLong(scan) <= MAX_BRIDGE_ROW_COUNT
            && to.type().isOrderedLong()
            && buildPath.stream().allMatch(node -> node.outputs().containsAll(List.of(from, to)))
            && buildPath.stream().noneMatch(Expand.class::isInstance)
        ? Optional.of(new Dimension(to, new Dimension.Image(source, scan, from)))
        : Optional.empty();
  }

  private static @Nullable Target restrictInput(Target target) {
    Column column = target.column();
    Optional<Column> source =
        switch (target.node()) {
          case Filter _, PerBucket _ -> Optional.of(column);
          case Exchange exchange
              when !(exchange.routing() instanceof Routing.Broadcast all && all.isLocal()) ->
              Optional.of(column);
          case Project project -> findSource(project, column);
          case Aggregate aggregate when aggregate.keys().contains(column) -> Optional.of(column);
          default -> Optional.empty();
        };
    return source
        .map(input -> new Target(target.node().children().getFirst(), input, target.dimension()))
        .orElse(null);
  }

  private @Nullable Target restrictJoin(
      Join join, Target output, List<Target> outputFilters, List<Build> builds) {
    if (join.type().tracksRightMatches()) {
      // The unmatched probe rows of a full join would have NULL in the column.
      Optional<Build> build =
          findBuildKey(join, output.column())
              .filter(_ -> join.type() != JoinType.FULL)
              .flatMap(key -> restrictBuild(join, key, output.dimension()));
      build.ifPresent(builds::add);
      return build
          .map(found -> new Target(join.left(), found.key().left(), output.dimension()))
          .orElse(null);
    }
    Target input = findProbeTarget(join, output);
    if (input == null) {
      return null;
    }
    if (!input.dimension().equals(output.dimension())) {
      outputFilters.add(output);
    }
    for (JoinKey key : join.keys()) {
      if (key.left().equals(input.column())) {
        restrictBuild(join, key, input.dimension()).ifPresent(builds::add);
      }
    }
    return input;
  }

  private @Nullable Target findProbeTarget(Join join, Target output) {
    if (join.left().outputs().contains(output.column())) {
      return new Target(join.left(), output.column(), output.dimension());
    }
    Optional<JoinKey> equalKey = findBuildKey(join, output.column());
    Optional<JoinKey> anyKey = join.keys().stream().filter(RangeTracer::hasOrderedKey).findFirst();
    if (join.type() != JoinType.INNER || anyKey.isEmpty()) {
      return null;
    }
    return equalKey.isPresent()
        ? new Target(join.left(), equalKey.get().left(), output.dimension())
        : mapDimension(join, output.dimension(), output.column(), anyKey.get().right())
            .map(image -> new Target(join.left(), anyKey.get().left(), image))
            .orElse(null);
  }

  private static Optional<JoinKey> findBuildKey(Join join, Column column) {
    return join.keys().stream()
        .filter(key -> hasOrderedKey(key) && key.right().equals(column))
        .findFirst();
  }

  private static Optional<Column> findSource(Project project, Column output) {
    return project.expressions().get(output.findIndex(project.outputs())) instanceof Column source
        ? Optional.of(source)
        : Optional.empty();
  }

  /** Slices may overlap, so a build row may be computed twice, and must then be the same. */
  private static boolean isRepeatable(PlanNode node) {
    return switch (node) {
      case Scan scan -> !ExpressionProperties.isVolatile(scan.filter());
      case Filter filter -> !ExpressionProperties.isVolatile(filter.predicate());
      case Project project ->
          project.expressions().stream().noneMatch(ExpressionProperties::isVolatile);
      case Join join -> !ExpressionProperties.isVolatile(join.residual());
      case Aggregate aggregate ->
          aggregate.keys().stream().allMatch(key -> key.type().isCanonical())
              && aggregate.calls().stream().allMatch(RangeTracer::ignoresRowOrder);
      default -> true;
    };
  }

  private static boolean ignoresRowOrder(AggregateCall call) {
    return call.function().equals("count")
        || (Set.of("sum", "avg", "min", "max", "bool_and", "bool_or").contains(call.function())
            && call.arguments().getFirst().type().isCanonical());
  }
}
