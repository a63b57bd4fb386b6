package dev.trivet.session.statement;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.planner.PlanProperties;
import dev.trivet.sql.planner.Plans;
import dev.trivet.sql.planner.RecursiveTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Replaces each recursive table with its first iteration, so that EXPLAIN runs no query. */
final class RecursionPreview {
  private final BoundQuery query;
  private final Map<Long, PlanNode> plansByTableId = new HashMap<>();
  private int copiedNodeCount;

  private RecursionPreview(BoundQuery query) {
    this.query = query;
  }

  static BoundQuery unrollFirstIteration(BoundQuery query) {
    if (query.recursiveTables().isEmpty()) {
      return query;
    }
    RecursionPreview preview = new RecursionPreview(query);
    query.recursiveTables().forEach(preview::addTable);
    PlanNode root = preview.replaceScans(query.root());
    PlanProperties.checkDepth(root);
    return query.withPlan(root, query.resultColumns());
  }

  private void addTable(RecursiveTable table) {
    PlanNode anchor = PlanNodes.createShared(replaceScans(table.anchor()), query.allocator());
    plansByTableId.put(table.tableId(), anchor);
    List<Column> columns =
        anchor.outputs().stream()
            .map(column -> query.allocator().allocate(column.name(), column.type()))
            .toList();
    PlanNode rows = new PlanNode.Union(List.of(anchor, replaceScans(table.step())), columns);
    plansByTableId.put(
        table.tableId(),
        PlanNodes.createShared(
            table.distinct() ? Plans.distinct(rows, columns) : rows, query.allocator()));
  }

  private PlanNode replaceScans(PlanNode node) {
    PlanNode rows = node instanceof PlanNode.Scan scan ? plansByTableId.get(scan.tableId()) : null;
    if (rows == null) {
      return PlanNodes.mapChildren(node, this::replaceScans);
    }
    copiedNodeCount += Plans.listNodes(rows).size();
    if (copiedNodeCount > SqlLimits.MAX_COPIED_NODE_COUNT) {
      throw new TrivetException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the plans of the statement's recursive queries exceed the limit of %d operators"
              .formatted(SqlLimits.MAX_COPIED_NODE_COUNT));
    }
    PlanNode copy = PlanNodes.copyPlan(rows, query.allocator());
    return new PlanNode.Project(copy, node.outputs(), List.copyOf(copy.outputs()));
  }
}
