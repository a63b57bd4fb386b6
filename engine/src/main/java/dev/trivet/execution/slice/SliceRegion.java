package dev.trivet.execution.slice;

import dev.trivet.columnar.Domain;
import dev.trivet.columnar.KeyStripes;
import dev.trivet.execution.slice.Restriction.Build;
import dev.trivet.execution.slice.Restriction.Target;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import dev.trivet.plan.RuntimeChoices;
import dev.trivet.plan.RuntimeChoices.Choice;
import dev.trivet.plan.TaskLayout;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A part of a fragment that may run in slices. It follows from the plan and the tables' row counts
 * alone, so the coordinator and all workers find the same.
 *
 * @param top the node whose output is the union of its outputs in all slices
 * @param key null if the slices divide the rows of the probe scan in any way. Otherwise they divide
 *     the values of a key, because an aggregate or a right join needs all rows of each value.
 * @param builds the restrictions of the joins that read the divided rows
 */
public record SliceRegion(
    PlanNode top, @Nullable PartitionKey key, List<Build> builds, RangeTracer tracer) {
  /** An aggregate whose keys have fewer combinations is not worth slicing for its own sake. */
  private static final double MIN_GROUP_COUNT = 1 << 22;

  /** A column without NULLs, and the way to compute the rows of a range of it. */
  record PartitionKey(Dimension dimension, Domain domain, Restriction rows) {}

  /** Returns the candidates on the probe path of {@code root}, the largest first. */
  public static List<SliceRegion> findAll(
      PlanNode root, List<TableVersion> tables, TaskLayout layout, RuntimeChoices choices) {
    List<PlanNode> path = listPath(root);
    var tracer = new RangeTracer(scan -> countRows(tables, scan), choices);
    long maxRowCount =
        Plans.findNodes(root, Scan.class).stream()
            .mapToLong(tracer.tableRowCounts())
            .max()
            .orElse(0);
    if (!choices.allows(Choice.SLICES)
        || !(path.getLast() instanceof Scan)
        || !(tracer.isForced() || SliceSizes.hasEnoughRows(maxRowCount, layout.getTaskCount()))
        || Set.copyOf(layout.taskNodeIds()).size() < layout.getTaskCount()) {
      return List.of();
    }
    int start = path.size() - 1;
    while (start > 0 && isDistributive(path.get(start - 1))) {
      start--;
    }
    // A bucket loop is either wholly within a region, or there is none below it.
    List<PlanNode> upperPath =
        path.subList(0, start).stream().takeWhile(node -> !(node instanceof PerBucket)).toList();
    List<SliceRegion> regions = new ArrayList<>();
    Domains domains = new Domains();
    upperPath.forEach(node -> regions.addAll(findKeyRegions(node, tracer, domains)));
    if (upperPath.size() == start) {
      findScanRegion(path.subList(start, path.size()), tracer).ifPresent(regions::add);
    }
    return regions;
  }

  /**
   * Returns {@code node} and its probe inputs, also within bucket loops, down to a leaf or union.
   */
  static List<PlanNode> listPath(PlanNode node) {
    List<PlanNode> nodes = new ArrayList<>(Plans.listProbePath(node));
    if (nodes.getLast() instanceof PerBucket loop) {
      nodes.addAll(listPath(loop.input()));
    }
    return nodes;
  }

  Scan getProbeScan() {
    return (Scan) listPath(top).getLast();
  }

  Stream<Restriction> streamRestrictions() {
    return Stream.concat(
            Stream.ofNullable(key).map(PartitionKey::rows), builds.stream().map(Build::rows))
        .flatMap(Restriction::streamAll);
  }

  private static long countRows(List<TableVersion> tables, Scan scan) {
    return tables.stream()
        .filter(table -> table.tableId() == scan.tableId())
        .flatMap(table -> table.loads().stream())
        .mapToLong(StoredLoad::rowCount)
        .sum();
  }

  /** Returns whether the output for a union of probe rows is the union of the outputs for each. */
  private static boolean isDistributive(PlanNode node) {
    return switch (node) {
      case Filter _, Project _, PerBucket _ -> true;
      case Exchange exchange ->
          exchange.routing() instanceof Routing.Lookup
              || (exchange.routing() instanceof Routing.Hash hash && !hash.replicateHotKeys());
      case Join join -> !join.type().tracksRightMatches();
      default -> false;
    };
  }

  private static Optional<SliceRegion> findScanRegion(List<PlanNode> path, RangeTracer tracer) {
    List<Build> builds = new ArrayList<>();
    PlanNode top = null;
    for (PlanNode node : path.reversed()) {
      int previousCount = builds.size();
      if (node instanceof Join join) {
        for (JoinKey key : join.keys()) {
          tracer
              .traceDimension(join.left(), key.left())
              .flatMap(dimension -> tracer.restrictBuild(join, key, dimension))
              .ifPresent(builds::add);
        }
      }
      if (builds.size() > previousCount || (node instanceof PerBucket && previousCount > 0)) {
        top = node;
      }
    }
    return Optional.ofNullable(top).map(node -> new SliceRegion(node, null, builds, tracer));
  }

  private static List<SliceRegion> findKeyRegions(
      PlanNode node, RangeTracer tracer, Domains domains) {
    List<SliceRegion> regions = new ArrayList<>();
    if (node instanceof Aggregate aggregate
        && !aggregate.partial()
        && (tracer.isForced() || hasManyGroups(aggregate, domains))) {
      for (Column column : aggregate.keys()) {
        findKey(aggregate, column, tracer, domains)
            .ifPresent(key -> regions.add(new SliceRegion(node, key, List.of(), tracer)));
      }
    }
    if (node instanceof Join join) {
      for (JoinKey pair : join.keys()) {
        // A build row with a NULL key would be in no slice.
        if (!join.type().keepsUnmatchedRight()
            || !findDomain(join.right(), pair.right(), domains).nullable()) {
          findKey(join.left(), pair.left(), tracer, domains)
              .flatMap(
                  key ->
                      tracer
                          .restrictBuild(join, pair, key.dimension)
                          .map(build -> new SliceRegion(node, key, List.of(build), tracer)))
              .ifPresent(regions::add);
        }
      }
    }
    return regions;
  }

  private static boolean hasManyGroups(Aggregate aggregate, Domains domains) {
    return aggregate.keys().stream().allMatch(key -> key.type().isOrderedLong())
        && KeyStripes.countCodes(
                aggregate.keys().stream().map(key -> findDomain(aggregate, key, domains)).toList())
            >= MIN_GROUP_COUNT;
  }

  private static Optional<PartitionKey> findKey(
      PlanNode node, Column column, RangeTracer tracer, Domains domains) {
    Domain domain = findDomain(node, column, domains);
    Dimension dimension = new Dimension(column, null);
    return column.type().isOrderedLong() && !domain.nullable()
        ? tracer
            .restrictRows(new Target(node, column, dimension))
            .map(rows -> new PartitionKey(dimension, domain, rows))
        : Optional.empty();
  }

  private static Domain findDomain(PlanNode node, Column column, Domains domains) {
    return domains.deriveFields(node).get(column.findIndex(node.outputs())).domain();
  }
}
