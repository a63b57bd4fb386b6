package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.Cost;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.cost.ExpressionCosts;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.search.FinishedFragments.StoredInput;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.TopBounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds the candidates for each node of a logical plan, bottom up. */
final class RelationPlanner {
  private final SearchContext context;
  private final Estimator estimator;
  private final CostModel model;
  private final ScanPlanner scans;
  private final SortPlanner sorts;
  private final SharedKeys sharedKeys;
  private final PlanBuilder builder;

  /** Eager aggregation plans the same join inputs again. */
  private final IdentityHashMap<PlanNode, Map<List<List<Column>>, Frontier>> frontiers =
      new IdentityHashMap<>();

  /** The aggregates that eager aggregation created, which are not split again. */
  private final Set<Aggregate> eagerAggregates = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The first key of the limited sort that reads a node. */
  private final IdentityHashMap<PlanNode, SortKey> thresholdKeys = new IdentityHashMap<>();

  RelationPlanner(SearchContext context, PlanBuilder builder) {
    this.context = context;
    this.builder = builder;
    estimator = context.estimator();
    model = context.model();
    scans = new ScanPlanner(context);
    sorts = new SortPlanner(context);
    sharedKeys = new SharedKeys(context);
  }

  Frontier plan(PlanNode node) {
    return plan(node, List.of());
  }

  /** Later operators can use a partitioning by one of {@code keyLists}: see {@link SharedKeys}. */
  private Frontier plan(PlanNode node, List<List<Column>> keyLists) {
    Map<List<List<Column>>, Frontier> planned =
        frontiers.computeIfAbsent(node, _ -> new HashMap<>());
    return planned.computeIfAbsent(keyLists, _ -> findCandidates(node, keyLists));
  }

  /** Plans the input of a sort or top filter, whose threshold may drop probe rows. */
  Frontier planSortInput(Unary sort) {
    TopBounds.findKey(sort).ifPresent(key -> thresholdKeys.put(sort.input(), key));
    return plan(sort.input());
  }

  private Frontier findCandidates(PlanNode node, List<List<Column>> keyLists) {
    if (JoinGraph.isRoot(node)) {
      return planJoins(node, keyLists);
    }
    return switch (node) {
      case Scan scan -> createFrontier(scans.planScan(scan, 1));
      case Values values -> createFrontier(planValues(values));
      case Filter filter -> planFilter(filter, plan(filter.input(), keyLists));
      case Project project ->
          planProjections(
              project,
              List.of(project.expressions()),
              plan(project.input(), mapToInput(project, project.expressions(), keyLists)));
      case Expand expand -> planProjections(expand, expand.projections(), plan(expand.input()));
      case Aggregate aggregate -> planAggregate(aggregate, keyLists);
      case Window window -> planWindow(window, keyLists);
      case Sort sort -> planSortInput(sort).map(candidate -> sorts.planInnerSort(sort, candidate));
      case TopFilter top ->
          planSortInput(top).map(candidate -> sorts.planTopFilter(top, candidate));
      case Union union ->
          new UnionPlanner(
                  context,
                  union,
                  union.children().stream()
                      .map(child -> plan(child, mapToInput(union, child.outputs(), keyLists)))
                      .toList())
              .plan();
      case Shared shared -> createFrontier(planShared(shared));
      default ->
          throw new IllegalArgumentException(
              "not a logical node: " + node.getClass().getSimpleName());
    };
  }

  private Frontier planJoins(PlanNode root, List<List<Column>> keyLists) {
    JoinEstimator joins = estimator.getJoinEstimator(root);
    JoinGraph graph = joins.getGraph();
    List<List<Column>> outputKeyLists = mapToInput(root, graph.outputExpressions(), keyLists);
    List<Frontier> inputs = new ArrayList<>();
    for (int index = 0; index < graph.inputs().size(); index++) {
      PlanNode input = graph.inputs().get(index).node();
      inputs.add(
          input instanceof Scan scan
              ? createFrontier(
                  scans.planScan(
                      scan,
                      new PageSkipping(context, scan, joins).estimateReadFraction(1L << index)))
              : plan(input, findInputKeyLists(joins, index, outputKeyLists)));
    }
    JoinSearch search =
        new JoinSearch(
            context,
            joins,
            outputKeyLists,
            ThresholdSelectivity.createFunction(context, root, thresholdKeys.get(root)));
    List<Expression> outputs = search.getOutputExpressions();
    return addProjections(
        search.search(inputs).frontier(),
        root,
        List.of(outputs),
        node -> PlanNodes.createProject(node, root.outputs(), outputs));
  }

  private List<List<Column>> findInputKeyLists(
      JoinEstimator joins, int index, List<List<Column>> outputKeyLists) {
    JoinGraph graph = joins.getGraph();
    PlanNode input = graph.inputs().get(index).node();
    List<List<Column>> laterLists =
        sharedKeys.mapLists(
            PlanNodes.concat(sharedKeys.findLaterJoinKeys(joins, 1L << index), outputKeyLists),
            input,
            key -> graph.findEqualColumn(key, 1L << index));
    return Stream.concat(
            scans.findColocatingKeys(graph, index).stream(),
            laterLists.stream().filter(keys -> sharedKeys.canPartition(input, keys)))
        .distinct()
        .toList();
  }

  private Frontier planAggregate(Aggregate aggregate, List<List<Column>> keyLists) {
    PlanNode input = aggregate.input();
    List<List<Column>> commonKeys = sharedKeys.intersectLists(keyLists, input, aggregate.keys());
    Frontier inputs =
        plan(
            input,
            sharedKeys.canPartition(input, aggregate.keys())
                ? addKeyList(commonKeys, aggregate.keys())
                : commonKeys);
    Frontier frontier = new AggregatePlanner(context, aggregate).plan(inputs, commonKeys);
    if (!eagerAggregates.contains(aggregate)) {
      for (EagerAggregation.Proposal proposal : EagerAggregation.propose(context, aggregate)) {
        eagerAggregates.addAll(proposal.aggregates());
        plan(proposal.root(), keyLists).getCandidates().forEach(frontier::add);
      }
      PlanNode byWords = WideKeys.proposePlan(aggregate, context.allocator());
      if (byWords != null) {
        plan(byWords, keyLists).getCandidates().forEach(frontier::add);
      }
    }
    return frontier.trim();
  }

  /**
   * One exchange serves an aggregate and several windows if it uses the keys that they have in
   * common.
   */
  private Frontier planWindow(Window window, List<List<Column>> keyLists) {
    List<Column> keys = window.partitionKeys();
    List<List<Column>> commonKeys = sharedKeys.intersectLists(keyLists, window.input(), keys);
    Frontier inputs = plan(window.input(), addKeyList(commonKeys, keys));
    Frontier results = inputs.map(input -> sorts.planWindow(window, input, keys));
    commonKeys.forEach(
        common -> results.add(sorts.planWindow(window, inputs.getFastest(), common)));
    return results.trim();
  }

  private Frontier planFilter(Filter filter, Frontier inputs) {
    RowSize size = estimator.estimateSize(filter);
    return inputs.map(
        input ->
            input.addOperator(
                node -> PlanNodes.replaceInput(filter, node),
                size,
                input.distribution(),
                CpuCosts.getExpressionNanos(
                        input.size().rowCount(),
                        ExpressionCosts.countOperations(filter.predicate()))
                    + CpuCosts.getCopyNanos(size)));
  }

  private Frontier planProjections(
      Unary node, List<List<Expression>> projections, Frontier inputs) {
    return addProjections(inputs, node, projections, input -> PlanNodes.replaceInput(node, input));
  }

  /** Adds an operator that computes the outputs of {@code node} by each of {@code projections}. */
  private Frontier addProjections(
      Frontier inputs,
      PlanNode node,
      List<List<Expression>> projections,
      UnaryOperator<PlanNode> factory) {
    RowSize size = estimator.estimateSize(node);
    long operationCount =
        projections.stream()
            .flatMap(List::stream)
            .mapToLong(ExpressionCosts::countOperations)
            .sum();
    return inputs.map(
        input ->
            input.addOperator(
                factory,
                size,
                input
                    .distribution()
                    .mapKeys(ids -> Distribution.findCopies(ids, node.outputs(), projections)),
                CpuCosts.getExpressionNanos(input.size().rowCount(), operationCount)));
  }

  private static List<List<Column>> addKeyList(List<List<Column>> keyLists, List<Column> keys) {
    return keys.isEmpty() || keyLists.contains(keys)
        ? keyLists
        : PlanNodes.concat(keyLists, List.of(keys));
  }

  /** Replaces each output of {@code node} in {@code keyLists} with the column that it copies. */
  private List<List<Column>> mapToInput(
      PlanNode node, List<? extends Expression> values, List<List<Column>> keyLists) {
    Map<Column, Expression> definitions = PlanNodes.mapByIndex(node.outputs(), values);
    return sharedKeys
        .mapLists(keyLists, node, key -> definitions.get(key) instanceof Column ? key : null)
        .stream()
        .map(
            keys ->
                keys.stream()
                    .map(key -> (Column) Expressions.substitute(key, definitions))
                    .toList())
        .toList();
  }

  /** The first use computes the input as a fragment. Every use reads that fragment's output. */
  private Candidate planShared(Shared shared) {
    StoredInput stored = builder.getTrace().sharedOutputs.get(shared.id());
    boolean isFirstUse = stored == null;
    if (stored == null) {
      Candidate computed = plan(shared.input()).getFastest();
      Candidate materialized = computed.materialize(computed.findResidentFraction(model));
      stored = new StoredInput(builder.addSharedFragment(materialized), materialized);
      builder.getTrace().sharedOutputs.put(shared.id(), stored);
      builder.getTrace().sharedIds.put(stored.read().fragmentId(), shared.id());
    }
    Candidate candidate = stored.candidate();
    ReadOutput read =
        new ReadOutput(stored.read().fragmentId(), shared.outputs(), stored.read().domains());
    List<List<Expression>> renaming = List.of(List.copyOf(stored.read().outputs()));
    // The output stays in memory until its last use, and counts once.
    Cost cost =
        Cost.ofSource(candidate.cost().fixedWork())
            .addStage(Work.NONE, isFirstUse ? candidate.cost().heldBytes() : 0);
    return new Candidate(
        new Step.Source(read),
        candidate.size(),
        candidate
            .distribution()
            .mapKeys(ids -> Distribution.findCopies(ids, shared.outputs(), renaming)),
        cost,
        new BitSet());
  }

  private Candidate planValues(Values values) {
    return new Candidate(
        new Step.Source(values),
        estimator.estimateSize(values),
        Distribution.ofTasks(model.getSingleTask()),
        Cost.ofSource(Work.NONE),
        new BitSet());
  }

  private Frontier createFrontier(Candidate candidate) {
    Frontier frontier = new Frontier(context);
    frontier.add(candidate);
    return frontier.trim();
  }
}
