package dev.trivet.optimizer.incremental;

import dev.trivet.columnar.Domain;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.message.Serialization;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.FragmentSize;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.sql.planner.ColumnRenamer;
import java.io.OutputStream;
import java.security.DigestOutputStream;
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
  /**
   * Increase it after a fix of a wrong answer or a change of a state's meaning. Each materialized
   * view then computes its rows and states again at its next refresh.
   */
  private static final int STATE_VERSION = 2;

  /** Each use of a constant is hashed, so the time would grow with the product of both sizes. */
  private static final long MAX_PLAN_BYTES = 256 << 20;

  private record CanonicalPlan(int stateVersion, PlanNode root, List<Column> columns) {}

  private PlanFingerprint() {}

  /**
   * Returns a digest that ignores names, column identifiers and domains.
   *
   * @throws TrivetException with PROGRAM_LIMIT_EXCEEDED if {@code plan} is too large to be reused
   */
  public static String compute(PlanNode plan, List<Column> columns) {
    long planBytes = FragmentSize.estimateTreeBytes(plan);
    if (planBytes > MAX_PLAN_BYTES) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a plan of %d bytes exceeds the limit of %d for reuse"
              .formatted(planBytes, MAX_PLAN_BYTES));
    }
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
                  case Shared(int id, PlanNode input, List<Column> outputs) ->
                      new Shared(
                          sharedIds.computeIfAbsent(id, _ -> sharedIds.size()), input, outputs);
                  default -> node;
                });
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      Serialization.writeTo(
          new DigestOutputStream(OutputStream.nullOutputStream(), digest),
          new CanonicalPlan(STATE_VERSION, canonical, columns.stream().map(mapping).toList()));
      return HexFormat.of().formatHex(digest.digest());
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
