package dev.trivet.optimizer.incremental;

import dev.trivet.columnar.Domain;
import dev.trivet.io.message.Serialization;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.sql.planner.ColumnRenamer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Identifies the function from tables to rows that a logical plan computes. Workers have no
 * session, so a plan already holds every parameter, setting and stable function as a constant.
 */
public final class PlanFingerprint {
  private record CanonicalPlan(PlanNode root, List<Column> columns) {}

  private PlanFingerprint() {}

  /** Returns a digest that ignores names, column identifiers and domains. */
  public static String compute(PlanNode plan, List<Column> columns) {
    Map<Column, Column> numbered = new HashMap<>();
    UnaryOperator<Column> mapping =
        column ->
            numbered.computeIfAbsent(column, _ -> new Column(numbered.size(), "", column.type()));
    Map<Integer, Integer> sharedIds = new HashMap<>();
    PlanNode canonical =
        PlanNodes.transformBottomUp(
            ColumnRenamer.rename(plan, mapping),
            node ->
                switch (node) {
                  case Scan scan -> removeNameAndDomains(scan);
                  case Shared(int id, PlanNode input) ->
                      new Shared(sharedIds.computeIfAbsent(id, _ -> sharedIds.size()), input);
                  default -> node;
                });
    byte[] bytes =
        Serialization.toBytes(new CanonicalPlan(canonical, columns.stream().map(mapping).toList()));
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Scan removeNameAndDomains(Scan scan) {
    List<ScanColumn> columns =
        scan.columns().stream()
            .map(column -> new ScanColumn(column.column(), column.storageIndex(), Domain.ANY))
            .toList();
    return new Scan(scan.tableId(), "", columns, scan.filter(), List.of(), scan.outputs());
  }
}
