package dev.trivet.optimizer.explain;

import static java.util.Objects.requireNonNull;

import dev.trivet.expression.ExpressionPrinter;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.Prediction.Segment;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinIndex;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.OperatorStatistics;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.RankLimit;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints a segment's operators in the order in which rows pass them, one line each. */
final class PipelinePrinter {
  private static final int MAX_EXPRESSION_LENGTH = 90;

  private final OptimizedPlan plan;
  private final Map<Integer, OperatorStatistics> statisticsById = new HashMap<>();
  private final Map<Integer, Join> joins = new HashMap<>();
  private final Set<Integer> perBucketJoinIds = new HashSet<>();
  private final Map<Integer, Join> filterSources = new HashMap<>();

  PipelinePrinter(OptimizedPlan plan, OperatorProfile profile) {
    this.plan = plan;
    for (OperatorProfile.Entry entry : profile.entries()) {
      if (entry.operator().isOutput() || !entry.run().isCommitted()) {
        continue;
      }
      switch (entry.operator().node()) {
        case Join join -> statisticsById.put(join.id(), entry.statistics());
        case Exchange exchange -> statisticsById.put(exchange.id(), entry.statistics());
        default -> {}
      }
    }
    plan.plan().fragments().forEach(fragment -> indexJoins(fragment.root(), false));
  }

  List<String> print(Segment segment) {
    Join consumer = joins.get(segment.consumerJoinId());
    return print(
        findRoot(segment),
        consumer != null && perBucketJoinIds.contains(consumer.id()) && !consumer.isReplicated());
  }

  /** Returns the tables and earlier segments that {@code segment} reads, its probe input first. */
  List<String> listInputs(Segment segment) {
    return listInputs(findRoot(segment)).toList();
  }

  /** Describes one operator without its inputs. */
  String describeOperator(PlanOperator operator) {
    return operator.isOutput()
        ? "Store output"
        : describeNode(operator.node(), operator.isPerBucket());
  }

  private Stream<String> listInputs(PlanNode node) {
    return switch (node) {
      case Scan scan -> Stream.of(scan.tableName());
      case Values _ -> Stream.of("values");
      case ReadOutput read -> Stream.of(nameSegment(read.fragmentId(), Segment.NO_JOIN));
      case Join join when findBuildSegment(join) != null ->
          Stream.concat(listInputs(join.left()), Stream.ofNullable(findBuildSegment(join)));
      default -> node.children().stream().flatMap(this::listInputs);
    };
  }

  private PlanNode findRoot(Segment segment) {
    return segment.consumerJoinId() == Segment.NO_JOIN
        ? plan.plan().fragments().get(segment.fragmentId()).root()
        : skipExchange(requireNonNull(joins.get(segment.consumerJoinId())).right());
  }

  private void indexJoins(PlanNode node, boolean perBucket) {
    if (node instanceof Join join) {
      joins.put(join.id(), join);
      join.runtimeFilters().forEach(filter -> filterSources.put(filter.id(), join));
      if (perBucket) {
        perBucketJoinIds.add(join.id());
      }
    }
    boolean childrenPerBucket =
        node instanceof PerBucket || (perBucket && !(node instanceof Exchange));
    node.children().forEach(child -> indexJoins(child, childrenPerBucket));
  }

  private List<String> print(PlanNode node, boolean perBucket) {
    List<String> lines = new ArrayList<>();
    switch (node) {
      case Union union -> {
        for (PlanNode child : union.children()) {
          lines.add(lines.isEmpty() ? "Union of:" : "and:");
          print(child, perBucket).forEach(line -> lines.add("  " + line));
        }
      }
      case Join join -> {
        lines.addAll(print(join.left(), perBucket));
        lines.addAll(printJoin(join, perBucket));
      }
      case Project project -> lines.addAll(print(project.input(), perBucket));
      case PerBucket loop -> lines.addAll(print(loop.input(), true));
      case Unary unary -> {
        lines.addAll(print(unary.input(), perBucket && !(unary instanceof Exchange)));
        lines.add(
            describeNode(unary, perBucket)
                + (unary instanceof Exchange exchange ? describeRows(exchange.id()) : ""));
      }
      case PlanNode.Leaf leaf -> lines.add(describeNode(leaf, perBucket));
    }
    return lines;
  }

  private static String nameJoin(Join join) {
    String kind =
        join.type() == JoinType.INNER
            ? ""
            : " (" + Formats.formatName(join.type()).replace('_', ' ') + ")";
    return "Join #" + join.id() + kind;
  }

  private static String describeJoinMethod(Join join, boolean perBucket) {
    List<String> conditions = new ArrayList<>();
    join.keys().forEach(key -> conditions.add(describeKey(key)));
    if (!join.residual().equals(Constant.TRUE)) {
      conditions.add(describeExpression(join.residual()));
    }
    return ", %s%s%s, on %s"
        .formatted(
            describeDistribution(join, perBucket),
            join.maxResidentBytes() == Join.NO_MEMORY_LIMIT ? "" : ", spilling",
            join.indexes().stream()
                .map(PipelinePrinter::describeIndex)
                .collect(Collectors.joining()),
            conditions.isEmpty() ? "true" : String.join(", ", conditions));
  }

  private static String describeIndex(JoinIndex index) {
    String kind = !index.bounds().isEmpty() ? "range" : index.keys().isEmpty() ? "filter" : "hash";
    return Stream.<JoinIndex.Term>concat(index.keys().stream(), index.bounds().stream())
        .flatMap(term -> Expressions.findColumns(term.build()).stream())
        .distinct()
        .map(PipelinePrinter::describeExpression)
        .collect(Collectors.joining(", ", ", " + kind + " index (", ")"));
  }

  private List<String> printJoin(Join join, boolean perBucket) {
    String prefix = nameJoin(join) + " build ";
    String suffix = describeJoinMethod(join, perBucket) + describeRows(join.id());
    String segment = findBuildSegment(join);
    if (segment != null) {
      return List.of(prefix + segment + suffix);
    }
    List<String> build = print(skipExchange(join.right()), perBucket && !join.isReplicated());
    if (build.size() == 1) {
      return List.of(
          prefix + build.getFirst().substring(build.getFirst().indexOf(' ') + 1) + suffix);
    }
    List<String> lines = new ArrayList<>(List.of(prefix + "below" + suffix));
    build.forEach(line -> lines.add("    " + line));
    return lines;
  }

  private static PlanNode skipExchange(PlanNode node) {
    return node instanceof Exchange exchange ? exchange.input() : node;
  }

  private static String describeDistribution(Join join, boolean perBucket) {
    if (join.right() instanceof Exchange exchange) {
      return switch (exchange.routing()) {
        case Routing.Broadcast broadcast ->
            broadcast.isLocal() ? "replicated, from table copies" : "replicated";
        case Routing.Gather _ -> "gathered";
        default -> "repartitioned";
      };
    }
    return perBucket ? "local per bucket" : "local";
  }

  private String describeNode(PlanNode node, boolean perBucket) {
    return switch (node) {
      case Scan scan -> "Scan " + describeScan(scan);
      case Values values -> "Values, " + Formats.formatCounted(values.rows().size(), "row");
      case ReadOutput read -> "Read " + nameSegment(read.fragmentId(), Segment.NO_JOIN);
      case Join join -> nameJoin(join) + describeJoinMethod(join, perBucket);
      case Project project -> "Project" + describeComputations(project);
      case Filter filter -> "Filter " + describeExpression(filter.predicate());
      case Expand expand -> "Expand each row to " + expand.projections().size();
      case Aggregate aggregate ->
          (aggregate.partial() ? "Partial aggregate" : "Aggregate")
              + (perBucket ? " per bucket" : "")
              + describeKeys(aggregate.keys());
      case Window window ->
          "Window" + describeKeys(window.partitionKeys()) + describeLimit(window.rankLimit());
      case RankFilter filter ->
          "Partial rank filter"
              + describeKeys(filter.partitionKeys())
              + describeLimit(filter.limit());
      case Sort sort ->
          (sort.keys().isEmpty()
                  ? "Take rows"
                  : "Sort" + describeKeys(PlanNodes.getSortColumns(sort.keys())))
              + (sort.offset() == 0 ? "" : ", offset " + sort.offset())
              + (sort.limit() == Sort.NO_LIMIT ? "" : ", limit " + sort.limit());
      case TopFilter top ->
          "Keep the first " + top.limit() + " by " + top.key().column().name() + ", with ties";
      case Exchange exchange -> describeRouting(exchange.routing());
      case PerBucket loop ->
          "For each bucket"
              + (loop.groupSize() > 1 ? ", up to " + loop.groupSize() + " together" : "");
      case Union _, Shared _ -> node.getClass().getSimpleName();
    };
  }

  private static String describeComputations(Project project) {
    List<Expression> computed =
        project.expressions().stream()
            .filter(expression -> !(expression instanceof Column))
            .toList();
    return computed.isEmpty()
        ? ""
        : " "
            + describeExpression(computed.getFirst())
            + (computed.size() == 1 ? "" : " and " + (computed.size() - 1) + " more");
  }

  private static String describeLimit(@Nullable RankLimit limit) {
    return limit == null ? "" : ", up to rank " + limit.maxRank();
  }

  private static String describeRouting(Routing routing) {
    if (routing instanceof Routing.Lookup lookup) {
      return "Remote lookup"
          + describeKeys(lookup.hash().keys())
          + (lookup.hash().stripeDomains().isEmpty() ? "" : " in stripes");
    }
    if (!(routing instanceof Routing.Hash hash)) {
      if (routing instanceof Routing.Broadcast broadcast && broadcast.isLocal()) {
        return "On each worker, from its copy of the table";
      }
      return routing instanceof Routing.Gather ? "Gather" : "Broadcast";
    }
    String owners =
        switch (hash.owners()) {
          case SCAN_TASKS -> " to the table's buckets";
          case HASH_TASKS, KEY_AS_TASK -> "";
          case FIRST_TASKS -> " to " + hash.taskCount() + " workers";
        };
    int hotKeyCount = hash.hotKeyHashes().size();
    return "Repartition"
        + describeKeys(hash.keys())
        + owners
        + (hotKeyCount == 0 ? "" : ", except " + Formats.formatCounted(hotKeyCount, "hot key"));
  }

  private String describeScan(Scan scan) {
    String filter =
        scan.filter().equals(Constant.TRUE) ? "" : " where " + describeExpression(scan.filter());
    List<String> sources =
        scan.runtimeFilters().stream()
            .map(target -> describeFilter(target.id()))
            .distinct()
            .toList();
    return scan.tableName()
        + filter
        + (sources.isEmpty() ? "" : " filtered by " + String.join(" ", sources));
  }

  private String describeFilter(int filterId) {
    Join join = requireNonNull(filterSources.get(filterId));
    boolean isRange =
        join.runtimeFilters().stream()
            .anyMatch(filter -> filter.id() == filterId && filter.rangeOnly());
    return "#" + join.id() + (isRange ? " (range)" : "");
  }

  private String describeRows(int nodeId) {
    OperatorStatistics statistics = statisticsById.get(nodeId);
    String measured =
        statistics == null
            ? ""
            : "; actual %s at %s"
                .formatted(
                    Formats.formatCount((double) statistics.getSum(OperatorMetric.ROW_COUNT)),
                    Formats.formatSeconds(
                        statistics.getMaximum(OperatorMetric.FINISH_NANOS) / 1e9));
    return "  [%s rows%s]"
        .formatted(
            Formats.formatCount(plan.prediction().rowCounts().getOrDefault(nodeId, 0.0)), measured);
  }

  private @Nullable String findBuildSegment(Join join) {
    return plan.prediction().segments().stream()
        .filter(segment -> segment.consumerJoinId() == join.id())
        .map(segment -> nameSegment(segment.fragmentId(), join.id()))
        .findFirst()
        .orElse(null);
  }

  private String nameSegment(int fragmentId, int consumerJoinId) {
    List<Segment> segments = plan.prediction().segments();
    int index = 0;
    while (segments.get(index).fragmentId() != fragmentId
        || segments.get(index).consumerJoinId() != consumerJoinId) {
      index++;
    }
    return "segment " + (index + 1);
  }

  private static String describeKey(JoinKey key) {
    String left = key.left().name();
    String right = key.right().name();
    return left.equals(right) && !key.nullSafe()
        ? left
        : left + (key.nullSafe() ? " is not distinct from " : " = ") + right;
  }

  private static String describeKeys(List<Column> keys) {
    return keys.isEmpty()
        ? ""
        : " by " + keys.stream().map(Column::name).collect(Collectors.joining(", "));
  }

  private static String describeExpression(Expression expression) {
    String text = ExpressionPrinter.print(expression);
    return text.length() <= MAX_EXPRESSION_LENGTH
        ? text
        : text.substring(0, MAX_EXPRESSION_LENGTH) + "...";
  }
}
