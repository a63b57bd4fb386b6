package dev.trivet.execution.pipeline;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Field;
import dev.trivet.exchange.ExchangeSpec;
import dev.trivet.exchange.SecondOwners;
import dev.trivet.execution.join.FilterKeySender;
import dev.trivet.execution.join.JoinSpec;
import dev.trivet.execution.pipeline.Scope.Level;
import dev.trivet.execution.remote.LookupSpec;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.MovableWork;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.Plans;
import dev.trivet.plan.ProbeRanges;
import dev.trivet.plan.Routing;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.plan.StealSite;
import dev.trivet.storage.scan.ScanFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a node derives once from a fragment's plan, for all tasks and buckets. */
public final class FragmentAnalysis {
  private static final long ESTIMATED_FILTER_BYTES = 1 << 20;

  /** Separates the exchange identifiers of successive ranges. */
  private static final int RANGE_ID_STRIDE = 1 << 20;

  private final PlanNode root;
  private final @Nullable ProbeRanges ranges;
  private final @Nullable PlanNode rangeNode;
  private final FragmentProfiler profiler;
  private final @Nullable TopThreshold threshold;
  private final Domains domains = new Domains();
  private final List<ExchangeSpec> exchanges = new ArrayList<>();
  private final Map<Integer, JoinSpec> joins = new HashMap<>();
  private final Map<Integer, LookupSpec> lookupsByExchangeId = new HashMap<>();
  private final Map<Integer, Integer> sharerCounts = new HashMap<>();
  private final Map<Integer, Level> filterLevels = new HashMap<>();
  private final Map<Integer, SecondOwners.Role> secondOwnerRoles = new HashMap<>();
  private final Set<Integer> copiedBuildJoinIds = new HashSet<>();
  private final IdentityHashMap<PlanNode, StealSite> stealSites = new IdentityHashMap<>();

  public FragmentAnalysis(Fragment fragment, @Nullable ProbeRanges ranges) {
    this(fragment, ranges, MovableWork.NONE);
  }

  public FragmentAnalysis(
      Fragment fragment, @Nullable ProbeRanges ranges, MovableWork movableWork) {
    root = fragment.root();
    List<PlanNode> nodes = Plans.findNodes(root, PlanNode.class);
    for (Join join : Plans.findNodes(root, Join.class)) {
      if (movableWork.secondOwnerJoinIds().contains(join.id())) {
        secondOwnerRoles.put(
            ((Exchange) join.left()).id(),
            movableWork.isForced() ? SecondOwners.Role.FORCED_PROBE : SecondOwners.Role.PROBE);
        if (join.right() instanceof Exchange build) {
          secondOwnerRoles.put(build.id(), SecondOwners.Role.BUILD);
        } else {
          copiedBuildJoinIds.add(join.id());
        }
      }
    }
    movableWork.stealSites().forEach(site -> stealSites.put(nodes.get(site.nodeIndex()), site));
    this.ranges = ranges;
    rangeNode = ranges == null ? null : ranges.findNode(root);
    threshold = fragment.findTopBounds().map(TopThreshold::new).orElse(null);
    profiler = new FragmentProfiler(root);
    visit(root, Level.TASK);
  }

  /** Returns the plan's exchanges, and those of its global runtime filters. */
  public List<ExchangeSpec> getExchanges() {
    return exchanges;
  }

  public FragmentProfiler getProfiler() {
    return profiler;
  }

  public @Nullable TopThreshold getThreshold() {
    return threshold;
  }

  /** Returns a filter of rows with {@code columns}, if the outputs of {@code node} have a bound. */
  Optional<ScanFilter> createThresholdFilter(PlanNode node, List<Column> columns) {
    Expression bound = threshold == null ? null : threshold.bounds.bounds().get(node);
    if (threshold == null || bound == null) {
      return Optional.empty();
    }
    List<Field> fields = getFields(node);
    boolean isNullable =
        Expressions.findColumns(bound).stream()
            .anyMatch(column -> fields.get(node.outputs().indexOf(column)).domain().nullable());
    return Optional.of(new ThresholdFilter(threshold, bound, columns, isNullable));
  }

  @Nullable StealSite findStealSite(PlanNode node) {
    return stealSites.get(node);
  }

  SecondOwners.Role getSecondOwnerRole(Exchange exchange) {
    return secondOwnerRoles.getOrDefault(exchange.id(), SecondOwners.Role.NONE);
  }

  /**
   * Returns whether the build side is in place, and passes an exchange with the join's identifier
   * only to reach its second owners.
   */
  boolean copiesBuild(Join join) {
    return copiedBuildJoinIds.contains(join.id());
  }

  PlanNode getRoot() {
    return root;
  }

  /** Returns the ranges whose rows together replace the output of {@code node}, or null. */
  @SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
  @Nullable ProbeRanges findRanges(PlanNode node) {
    return rangeNode != null
            && node == (repeatsRangeOperator() ? rangeNode.children().getFirst() : rangeNode)
        ? ranges
        : null;
  }

  /** Returns whether the last operator of each range is applied again to the rows of all. */
  boolean repeatsRangeOperator() {
    return rangeNode instanceof Sort || rangeNode instanceof TopFilter;
  }

  List<Field> getFields(PlanNode node) {
    return domains.deriveFields(node);
  }

  JoinSpec getJoinSpec(Join join) {
    return requireNonNull(joins.get(join.id()));
  }

  LookupSpec getLookupSpec(Exchange exchange) {
    return requireNonNull(lookupsByExchangeId.get(exchange.id()), "a lookup has no join");
  }

  Level getFilterLevel(int filterId) {
    return requireNonNull(filterLevels.get(filterId), "a runtime filter has no source");
  }

  static int getExchangeId(Exchange exchange, int rangeIndex) {
    return exchange.id() + rangeIndex * RANGE_ID_STRIDE;
  }

  /** Returns the identifier of the exchange that carries a global filter's keys. */
  static int getExchangeId(RuntimeFilter filter) {
    return Integer.MAX_VALUE - filter.id();
  }

  /**
   * Returns whether this node computes all rows of {@code exchange}. Checkpoints are by task, and
   * so prevent that.
   */
  boolean isLocalBroadcast(Exchange exchange) {
    return exchange.routing() instanceof Routing.Broadcast broadcast
        && broadcast.isLocal()
        && Plans.listProbePath(exchange).stream().allMatch(node -> findRanges(node) == null);
  }

  static boolean isExchanged(Join join, RuntimeFilter filter) {
    return filter.global() && !join.isReplicated();
  }

  private void visit(PlanNode node, Level outerLevel) {
    Level level = findRanges(node) == null ? outerLevel : Level.RANGE;
    int rangeCount = level == Level.RANGE ? requireNonNull(ranges).rangeCount() : 1;
    if (rangeCount == 0) {
      return;
    }
    Level childLevel = level;
    switch (node) {
      case Join join -> {
        Level buildLevel = level == Level.RANGE ? Level.TASK : level;
        addJoin(join, buildLevel);
        visit(join.left(), level);
        visit(join.right(), buildLevel);
        return;
      }
      case PerBucket _ -> childLevel = Level.BUCKET;
      case Exchange exchange when isLocalBroadcast(exchange) -> childLevel = Level.TASK;
      case Exchange exchange -> {
        List<Column> keys =
            exchange.routing() instanceof Routing.Hash hash ? hash.keys() : List.of();
        int[] keyIndexes = Column.findIndexes(keys, exchange.outputs());
        int sharerCount = level == Level.RANGE ? countRangeExchanges() : countSharers(exchange);
        WorkMeter meter = profiler.getOperator(exchange).meter;
        for (int index = 0; index < rangeCount; index++) {
          int id = getExchangeId(exchange, index);
          if (exchange.routing() instanceof Routing.Lookup) {
            exchanges.addAll(
                RemoteJoinPipeline.listExchanges(
                    id, getLookupSpec(exchange), domains, sharerCount, meter));
            continue;
          }
          exchanges.add(
              new ExchangeSpec(
                  id,
                  getFields(exchange),
                  exchange.routing(),
                  keyIndexes,
                  sharerCount,
                  meter,
                  getSecondOwnerRole(exchange)));
        }
        childLevel = level == Level.RANGE ? level : Level.TASK;
      }
      default -> {}
    }
    for (PlanNode child : node.children()) {
      visit(child, childLevel);
    }
  }

  /**
   * Returns the number of repartitions in the pipeline of {@code exchange}. One that leased the
   * whole budget could release it only after its rows had passed the next, in the smallest blocks.
   */
  private int countSharers(Exchange exchange) {
    // A pipeline's last exchange is visited first.
    if (!sharerCounts.containsKey(exchange.id())) {
      List<Integer> ids = new ArrayList<>();
      for (PlanNode node : Plans.listStreamingPath(exchange)) {
        if (node instanceof Exchange sharer && sharer.routing() instanceof Routing.Hash) {
          ids.add(sharer.id());
        }
      }
      ids.forEach(id -> sharerCounts.putIfAbsent(id, ids.size()));
    }
    return sharerCounts.getOrDefault(exchange.id(), 1);
  }

  private int countRangeExchanges() {
    return (int)
        Plans.listProbePath(requireNonNull(rangeNode)).stream()
            .filter(Exchange.class::isInstance)
            .count();
  }

  private ExchangeSpec createBuildCopySpec(Join join) {
    Routing.Hash probe = (Routing.Hash) ((Exchange) join.left()).routing();
    List<Column> leftKeys = join.keys().stream().map(PlanNode.JoinKey::left).toList();
    List<Column> keys =
        probe.keys().stream().map(key -> join.keys().get(leftKeys.indexOf(key)).right()).toList();
    return new ExchangeSpec(
        join.id(),
        getFields(join.right()),
        new Routing.Hash(
            keys, probe.owners(), probe.taskCount(), probe.nullKeysLocal(), List.of(), false),
        Column.findIndexes(keys, join.right().outputs()),
        1,
        profiler.getOperator(join).meter,
        SecondOwners.Role.BUILD);
  }

  private void addJoin(Join join, Level level) {
    if (copiesBuild(join)) {
      exchanges.add(createBuildCopySpec(join));
    }

    Join probed = join;
    if (join.isRemote()) {
      LookupSpec lookup = new LookupSpec(join, domains);
      lookupsByExchangeId.put(((Exchange) join.left()).id(), lookup);
      probed = lookup.getOwnerJoin();
    }
    if (joins.put(
            join.id(), new JoinSpec(probed, getFields(probed.left()), getFields(probed.right())))
        != null) {
      throw new IllegalArgumentException("two joins have the identifier " + join.id());
    }
    for (RuntimeFilter filter : join.runtimeFilters()) {
      filterLevels.put(filter.id(), filter.global() || join.isReplicated() ? Level.NODE : level);
      if (isExchanged(join, filter)) {
        if (level == Level.BUCKET) {
          throw new IllegalArgumentException("join " + join.id() + " is per bucket and global");
        }
        List<Field> fields = FilterKeySender.FIELDS;
        Routing routing = new Routing.Broadcast(ESTIMATED_FILTER_BYTES);
        exchanges.add(
            new ExchangeSpec(
                getExchangeId(filter),
                fields,
                routing,
                new int[0],
                0,
                profiler.getOperator(join).meter));
      }
    }
  }
}
