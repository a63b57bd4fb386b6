package dev.trivet.optimizer.estimate;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes a set of a graph's inputs, so that sets with equal signatures have equal row counts.
 * The logical forms of a query scan a table for different columns or rename them, so a signature
 * names the table's own columns. A table that a graph scans twice keeps the identity of each scan.
 *
 * @param inputs for each input, the value of {@link #describeInput}
 * @param conditions the key classes, conditions and dependent joins among the inputs
 */
public record JoinSignature(Set<PlanNode> inputs, Set<Object> conditions) {
  public static JoinSignature of(JoinGraph graph, long mask) {
    Map<Column, Column> names = new HashMap<>();
    Set<PlanNode> inputs = new HashSet<>();
    Set<Object> conditions = new HashSet<>();
    graph.getNodes(mask).forEach(node -> names.putAll(findTableColumns(graph, node)));
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      PlanNode input = describeInput(graph, Long.lowestOneBit(rest));
      inputs.add(input);
      JoinGraph.DependentJoin join = graph.findDependentJoin(Long.lowestOneBit(rest));
      if (join != null && Long.bitCount(mask) > 1) {
        conditions.add(
            List.of(input, join.type(), renameColumns(join.conditions().stream(), names)));
      }
    }
    conditions.addAll(
        renameColumns(
            graph.conditions().stream().filter(condition -> graph.isEvaluated(condition, mask)),
            names));
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      if (Long.bitCount(keyClass.mask() & mask) > 1) {
        conditions.add(
            keyClass.members().stream()
                .filter(member -> JoinGraph.contains(mask, graph.getMask(member)))
                .map(member -> names.getOrDefault(member, member))
                .collect(Collectors.toSet()));
      }
    }
    return new JoinSignature(inputs, conditions);
  }

  static PlanNode describeInput(JoinGraph graph, long inputMask) {
    PlanNode node = graph.identifyInputs(inputMask).iterator().next();
    Map<Column, Column> names = findTableColumns(graph, node);
    return node instanceof Scan scan && !names.isEmpty()
        ? new Scan(
            scan.tableId(),
            scan.tableName(),
            List.of(),
            Expressions.substitute(scan.filter(), names),
            List.of(),
            List.of())
        : node;
  }

  /** Returns nothing unless {@code node} is the only scan of its table in {@code graph}. */
  private static Map<Column, Column> findTableColumns(JoinGraph graph, PlanNode node) {
    Map<Column, Column> names = new HashMap<>();
    if (node instanceof Scan scan
        && graph.inputs().stream()
                .filter(
                    input ->
                        input.node() instanceof Scan other && other.tableId() == scan.tableId())
                .count()
            == 1) {
      scan.columns()
          .forEach(
              column ->
                  names.put(
                      column.column(),
                      new Column(
                          column.storageIndex(),
                          "table " + scan.tableId(),
                          column.column().type())));
    }
    return names;
  }

  private static List<Expression> renameColumns(
      Stream<JoinGraph.Condition> conditions, Map<Column, Column> names) {
    return conditions
        .map(condition -> Expressions.substitute(condition.predicate(), names))
        .toList();
  }
}
