package dev.trivet.optimizer;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.sql.TestSession;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.parser.SqlParser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Plans SQL against {@link SyntheticCatalog}, on a cluster that exists only as rates. */
record TestPlanner(
    List<Table> tables, Placement placement, ClusterResources resources, PlannerSettings settings) {
  private static final List<Table> KEYED_TABLES = SyntheticCatalog.createTables(true);
  private static final List<Table> RANDOM_TABLES = SyntheticCatalog.createTables(false);

  static final TestPlanner SILTMARK = create(192, 48, 1.6e6, 9.6e6, 48_000_000);

  /**
   * Returns a planner for the keyed layout on a 32-core host, with two-disk and one-disk workers.
   */
  static TestPlanner create(
      int twoDiskCount,
      int oneDiskCount,
      double diskBytesPerSecond,
      double linkBytesPerSecond,
      long memoryBytes) {
    List<Placement.Node> nodes = new ArrayList<>();
    List<Worker> workers = new ArrayList<>();
    int workerCount = twoDiskCount + oneDiskCount;
    for (int index = 0; index < workerCount; index++) {
      int diskCount = index < twoDiskCount ? 2 : 1;
      nodes.add(new Placement.Node("worker-" + index, "host-" + index, diskCount));
      workers.add(
          new Worker(
              "worker-" + index,
              1,
              diskCount * diskBytesPerSecond,
              linkBytesPerSecond,
              Math.min(1, 32.0 / workerCount),
              memoryBytes));
    }
    return new TestPlanner(
        KEYED_TABLES,
        Placement.create(nodes),
        new ClusterResources(workers, 1),
        PlannerSettings.DEFAULT);
  }

  static String readQuery(int number) {
    return SyntheticCatalog.readFile(Path.of("../workload/queries/q%02d.sql".formatted(number)));
  }

  /** Returns the nodes of class {@code type} in all fragments, parents first. */
  static <T extends PlanNode> List<T> findNodes(OptimizedPlan plan, Class<T> type) {
    return plan.plan().fragments().stream()
        .flatMap(fragment -> Plans.findNodes(fragment.root(), type).stream())
        .toList();
  }

  static Scan findScan(OptimizedPlan plan, String tableName) {
    return findNodes(plan, Scan.class).stream()
        .filter(scan -> scan.tableName().equals(tableName))
        .findFirst()
        .orElseThrow();
  }

  TestPlanner withRandomLayout() {
    return new TestPlanner(RANDOM_TABLES, placement, resources, settings);
  }

  TestPlanner withSetting(String name, String value) {
    return new TestPlanner(
        tables, placement, resources, settings.withValue("trivet." + name, value));
  }

  TestPlanner withWorkers(UnaryOperator<List<Worker>> change) {
    return new TestPlanner(
        tables, placement, resources.withWorkers(change.apply(resources.workers())), settings);
  }

  OptimizedPlan planQuery(int number) {
    return plan(readQuery(number));
  }

  OptimizedPlan plan(String sql) {
    CatalogSnapshot snapshot = createSnapshot();
    BoundQuery query = bindQuery(sql, snapshot);
    return Optimizer.optimize(
        query.root(), query.resultColumns(), query.allocator(), snapshot, resources, settings);
  }

  /** Returns the logical plan after the rules that need no comparison of costs. */
  PlanNode rewritePlan(String sql) {
    CatalogSnapshot snapshot = createSnapshot();
    BoundQuery query = bindQuery(sql, snapshot);
    return Rewriter.rewritePlan(
        query.root(),
        RuleContext.createForAnalysis(
            query.root(), query.resultColumns(), query.allocator(), snapshot));
  }

  double estimateRowCount(String sql) {
    return new Estimator(createSnapshot(), List.of()).estimate(rewritePlan(sql)).rowCount();
  }

  private CatalogSnapshot createSnapshot() {
    return CatalogSnapshot.of(placement, tables, List.of());
  }

  private static BoundQuery bindQuery(String sql, CatalogSnapshot snapshot) {
    Statement.Select select = (Statement.Select) SqlParser.parse(sql).getFirst().statement();
    return new Binder(snapshot, TestSession.INSTANCE, Parameters.ofValues(List.of()))
        .bindQuery(select.query());
  }
}
