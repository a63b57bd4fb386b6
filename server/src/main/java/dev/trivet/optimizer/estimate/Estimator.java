package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNull;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Estimates the nodes of one logical plan, each once. */
public final class Estimator {
  /** Keeps the products of many cross joins finite. */
  static final double MAX_ROW_COUNT = 1e30;

  private final CatalogSnapshot snapshot;
  private final Domains domains = new Domains();
  private final List<RowCountFactor> factors;
  private final FrequentKeys frequentKeys = new FrequentKeys(this);
  private final Map<Set<PlanNode>, RowCountCorrection> corrections = new LinkedHashMap<>();

  /** For a column that copies another, or the first branch of a union, that other column. */
  private final Map<Column, Expression> sourceColumns = new HashMap<>();

  private final List<Reduction> reductions = new ArrayList<>();
  private final Map<Column, ScanEstimator> scansByColumn = new HashMap<>();
  private final Map<Long, Batch> samples = new HashMap<>();
  private final IdentityHashMap<PlanNode, Estimate> estimates = new IdentityHashMap<>();
  private final IdentityHashMap<Scan, ScanEstimator> scans = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, JoinEstimator> joins = new IdentityHashMap<>();

  /** The root of each join estimator, also of those from before a correction. */
  private final IdentityHashMap<JoinEstimator, PlanNode> joinRoots = new IdentityHashMap<>();

  public Estimator(CatalogSnapshot snapshot, List<RowCountFactor> factors) {
    this.snapshot = snapshot;
    this.factors = factors;
  }

  /** Bases all later estimates on {@code newCorrections} too. Earlier results do not change. */
  public void addCorrections(List<RowCountCorrection> newCorrections) {
    for (RowCountCorrection correction : newCorrections) {
      corrections.merge(
          correction.inputs(),
          correction,
          (old, next) -> next.isLowerBound() && next.rowCount() <= old.rowCount() ? old : next);
    }
    estimates.clear();
    joins.clear();
  }

  /** Applies {@code reduction} to the join graphs that have not been estimated yet. */
  public void addReduction(Reduction reduction) {
    reductions.add(reduction);
  }

  /** Returns the current estimator of the graph that {@code earlier} estimates. */
  public JoinEstimator findCounterpart(JoinEstimator earlier) {
    return getJoinEstimator(requireNonNull(joinRoots.get(earlier)));
  }

  public Estimate estimate(PlanNode node) {
    Estimate estimate = estimates.get(node);
    if (estimate == null) {
      TimeSlice.checkpoint();
      estimate = addPackedBits(node, computeEstimate(node));
      estimates.put(node, estimate);
    }
    return estimate;
  }

  /** Returns the estimated size of the output of {@code node}. */
  public RowSize estimateSize(PlanNode node) {
    return estimate(node).getSize(node.outputs());
  }

  /**
   * Like {@link Estimate#countKeyCombinations} for outputs of {@code node}, but tighter for unions
   * and grouping sets.
   */
  public double countKeyCombinations(PlanNode node, List<Column> keys) {
    return GroupEstimator.countByBranch(
        node, keys, (branch, branchKeys) -> estimate(branch).countKeyCombinations(branchKeys));
  }

  /** Returns the type and the domain of {@code expression}, which reads outputs of {@code node}. */
  public Field deriveField(Expression expression, PlanNode node) {
    List<Field> fields = domains.deriveFields(node);
    return new Field(
        expression.type(),
        Domains.infer(expression, column -> fields.get(column.findIndex(node.outputs())).domain()));
  }

  public FrequentKeys getFrequentKeys() {
    return frequentKeys;
  }

  public ScanEstimator getScanEstimator(Scan scan) {
    Table table = snapshot.getTable(scan.tableId());
    Batch sample = samples.computeIfAbsent(table.id(), _ -> table.statistics().decodeSample());
    return scans.computeIfAbsent(
        scan,
        _ -> {
          ScanEstimator estimator = new ScanEstimator(scan, table, sample);
          scan.columns().forEach(column -> scansByColumn.putIfAbsent(column.column(), estimator));
          return estimator;
        });
  }

  /**
   * Returns the estimator of the join graph at {@code root}, for which {@link JoinGraph#isRoot}
   * holds.
   */
  public JoinEstimator getJoinEstimator(PlanNode root) {
    JoinEstimator estimator = joins.get(root);
    if (estimator == null) {
      JoinGraph graph = new JoinGraphBuilder().build(root);
      estimator =
          new JoinEstimator(
              graph,
              graph.inputs().stream().map(input -> estimate(input.node())).toList(),
              new JoinCorrections(graph, factors, reductions, corrections.values()),
              new UniqueKeyJoins(graph, this),
              this::countSampledValues);
      joins.put(root, estimator);
      joinRoots.put(estimator, root);
    }
    return estimator;
  }

  private Estimate computeEstimate(PlanNode node) {
    if (JoinGraph.isRoot(node)) {
      JoinEstimator estimator = getJoinEstimator(node);
      JoinGraph graph = estimator.getGraph();
      return project(
          estimator.estimateResult(), node.outputs(), List.of(graph.outputExpressions()));
    }
    return switch (node) {
      case Scan scan -> getScanEstimator(scan).estimate();
      case Filter filter -> estimateFilter(filter);
      case Project project ->
          project(estimate(project.input()), project.outputs(), List.of(project.expressions()));
      case Expand expand ->
          project(estimate(expand.input()), expand.outputs(), expand.projections());
      case Aggregate aggregate -> GroupEstimator.estimateAggregate(aggregate, this);
      case Window window -> GroupEstimator.estimateWindow(window, estimate(window.input()));
      case Union union -> estimateUnion(union);
      case Sort sort -> {
        Estimate input = estimate(sort.input());
        yield new Estimate(
            Math.min(input.rowCount(), (double) sort.limit()),
            input.unfilteredRowCount(),
            input.columns());
      }
      case TopFilter top -> {
        Estimate input = estimate(top.input());
        double tieCount =
            input.rowCount() * input.getColumn(top.key().column()).getLargestFraction();
        yield new Estimate(
            Math.min(input.rowCount(), top.limit() + tieCount),
            input.unfilteredRowCount(),
            input.columns());
      }
      case Shared shared -> estimateReference(shared);
      case Unary unary -> estimate(unary.input());
      case Values values -> new Estimate(values.rows().size(), values.rows().size(), Map.of());
      default ->
          throw new IllegalArgumentException(
              "not a logical node: " + node.getClass().getSimpleName());
    };
  }

  private double countSampledValues(Expression expression) {
    Expression stored = Expressions.substitute(expression, sourceColumns);
    ScanEstimator scan =
        scansByColumn.get(Expressions.findColumns(stored).stream().findFirst().orElse(null));
    return scan == null ? Double.POSITIVE_INFINITY : scan.countSampledValues(stored);
  }

  private Estimate addPackedBits(PlanNode node, Estimate estimate) {
    List<Column> outputs = node.outputs();
    List<Field> fields = domains.deriveFields(node);
    Map<Column, Integer> packedBits = new HashMap<>();
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    for (int index = 0; index < outputs.size(); index++) {
      Column column = outputs.get(index);
      ColumnEstimate columnEstimate = estimate.getColumn(column);
      if (RowLayout.isPacked(fields.get(index))) {
        int bits = RowLayout.getFieldBits(fields.get(index));
        packedBits.put(column, bits);
        columnEstimate = columnEstimate.limitDistinctCount(Math.scalb(1.0, bits));
      }
      columns.put(column, columnEstimate);
    }
    return new Estimate(estimate.rowCount(), estimate.unfilteredRowCount(), columns, packedBits);
  }

  private Estimate estimateFilter(Filter filter) {
    Estimate input = estimate(filter.input());
    double selectivity =
        new Selectivity(input::getColumn, this::countSampledValues)
            .estimateFilter(filter.predicate());
    return new Estimate(
        input.rowCount() * selectivity, input.unfilteredRowCount(), input.columns());
  }

  /** Estimates the rows that each of {@code projections} makes of every input row. */
  private Estimate project(
      Estimate input, List<Column> outputs, List<List<Expression>> projections) {
    Selectivity selectivity = new Selectivity(input::getColumn, this::countSampledValues);
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    for (int index = 0; index < outputs.size(); index++) {
      int outputIndex = index;
      List<ColumnEstimate> alternatives =
          projections.stream()
              .map(projection -> projection.get(outputIndex))
              .distinct()
              .map(selectivity::describe)
              .toList();
      columns.put(outputs.get(index), ColumnEstimate.mergeAlternatives(alternatives));
      recordSource(outputs.get(index), projections.getFirst().get(index));
    }
    return new Estimate(
        input.rowCount() * projections.size(),
        input.unfilteredRowCount() * projections.size(),
        columns);
  }

  /** A join pairs different rows of two references, so their columns get different origins. */
  private Estimate estimateReference(Shared shared) {
    Estimate input = estimate(shared.input());
    Map<ScanEstimator, ScanEstimator> aliases = new HashMap<>();
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    PlanNodes.mapByIndex(shared.outputs(), shared.input().outputs())
        .forEach(
            (output, source) -> {
              recordSource(output, source);
              columns.put(
                  output,
                  input
                      .getColumn((Column) source)
                      .mapScans(scan -> aliases.computeIfAbsent(scan, ScanEstimator::createAlias)));
            });
    return new Estimate(input.rowCount(), input.unfilteredRowCount(), columns);
  }

  private Estimate estimateUnion(Union union) {
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    for (int index = 0; index < union.outputs().size(); index++) {
      int outputIndex = index;
      columns.put(
          union.outputs().get(index),
          ColumnEstimate.mergeAlternatives(
              union.children().stream()
                  .map(child -> estimate(child).getColumn(child.outputs().get(outputIndex)))
                  .toList()));
    }
    PlanNodes.mapByIndex(union.outputs(), union.children().getFirst().outputs())
        .forEach(this::recordSource);
    List<Estimate> inputs = union.children().stream().map(this::estimate).toList();
    return new Estimate(
        inputs.stream().mapToDouble(Estimate::rowCount).sum(),
        inputs.stream().mapToDouble(Estimate::unfilteredRowCount).sum(),
        columns);
  }

  private void recordSource(Column column, Expression value) {
    if (value instanceof Column source) {
      sourceColumns.put(column, sourceColumns.getOrDefault(source, source));
    }
  }
}
