package dev.trivet.plan;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.Interval;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Derives each plan column's {@link Domain} from those of the scans. The derivation is
 * deterministic, so all workers agree on every packed row layout. An instance caches its results.
 */
public final class Domains {
  private final IdentityHashMap<PlanNode, List<Field>> cache = new IdentityHashMap<>();

  /** Returns the type and domain of each output of {@code node}. */
  public static List<Field> getFields(PlanNode node) {
    return new Domains().deriveFields(node);
  }

  public static Domain infer(Expression expression, Function<Column, Domain> columnDomains) {
    return new ExpressionDomains(columnDomains).infer(expression);
  }

  /** Returns the domain of all values of {@code type}, NULL included. */
  public static Domain getTypeDomain(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Domain.ofRange(true, 0, 1);
      case SMALLINT -> Domain.ofRange(true, Short.MIN_VALUE, Short.MAX_VALUE);
      case INTEGER -> Domain.ofRange(true, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case TIME -> Domain.ofRange(true, 0, Interval.MICROSECONDS_PER_DAY);
      case DECIMAL -> {
        if (!type.isLong()) {
          yield Domain.ANY;
        }
        long limit = Math.powExact(10L, type.precision()) - 1;
        yield Domain.ofRange(true, -limit, limit);
      }
      default -> Domain.ANY;
    };
  }

  /** Like {@link #getFields}, reusing what this instance derived before. */
  public synchronized List<Field> deriveFields(PlanNode node) {
    List<Field> fields = cache.get(node);
    if (fields == null) {
      Map<Integer, Domain> domains = deriveDomains(node);
      fields =
          node.outputs().stream()
              .map(column -> new Field(column.type(), lookUp(domains, column)))
              .toList();
      cache.put(node, fields);
    }
    return fields;
  }

  private Map<Integer, Domain> deriveDomains(PlanNode node) {
    Map<Integer, Domain> domains = new HashMap<>();
    switch (node) {
      case Scan scan -> scan.columns().forEach(c -> domains.put(c.column().id(), c.domain()));
      case ReadOutput read -> putAll(domains, read.outputs(), read.domains());
      case Values values -> putProjections(domains, values.outputs(), values.rows());
      case Union union -> putUnion(domains, union);
      case Join join -> putJoin(domains, join);
      case PlanNode.Shared shared -> domains.putAll(deriveDomains(shared.toProjection()));
      case Unary unary -> {
        putInput(domains, unary.input(), false);
        putDefinedColumns(domains, unary);
      }
    }
    return domains;
  }

  private static void putDefinedColumns(Map<Integer, Domain> domains, Unary node) {
    switch (node) {
      case Project project ->
          putProjections(domains, project.outputs(), List.of(project.expressions()));
      case Expand expand -> putProjections(domains, expand.outputs(), expand.projections());
      case Aggregate aggregate -> {
        for (AggregateCall call : aggregate.calls()) {
          putCall(domains, call.output(), call.function(), call.arguments());
        }
      }
      case Window window -> {
        for (WindowCall call : window.calls()) {
          putCall(domains, call.output(), call.function(), call.arguments());
        }
      }
      default -> {}
    }
  }

  private static void putCall(
      Map<Integer, Domain> domains, Column output, String function, List<Column> arguments) {
    boolean returnsArgument =
        (function.equals("min") || function.equals("max"))
            && arguments.getFirst().type().equals(output.type());
    domains.put(
        output.id(),
        returnsArgument
            ? lookUp(domains, arguments.getFirst()).withNullable(true)
            : getTypeDomain(output.type()));
  }

  private static void putProjections(
      Map<Integer, Domain> domains, List<Column> outputs, List<List<Expression>> projections) {
    ExpressionDomains inference = new ExpressionDomains(column -> lookUp(domains, column));
    List<Domain> results = new ArrayList<>();
    for (int i = 0; i < outputs.size(); i++) {
      int index = i;
      results.add(
          projections.isEmpty()
              ? getTypeDomain(outputs.get(i).type())
              : inference.inferUnion(projections.stream().map(row -> row.get(index)).toList()));
    }
    putAll(domains, outputs, results);
  }

  private void putUnion(Map<Integer, Domain> domains, Union union) {
    for (PlanNode child : union.children()) {
      List<Field> fields = deriveFields(child);
      for (int i = 0; i < fields.size(); i++) {
        domains.merge(union.outputs().get(i).id(), fields.get(i).domain(), Domain::union);
      }
    }
  }

  private void putJoin(Map<Integer, Domain> domains, Join join) {
    putInput(domains, join.left(), join.type().keepsUnmatchedRight());
    putInput(domains, join.right(), join.type().keepsUnmatchedLeft());
    Column mark = join.mark();
    if (mark != null) {
      domains.put(mark.id(), Domain.ofRange(false, 0, 1));
    }
  }

  private void putInput(Map<Integer, Domain> domains, PlanNode input, boolean nullExtended) {
    List<Domain> inputDomains =
        deriveFields(input).stream()
            .map(field -> nullExtended ? field.domain().withNullable(true) : field.domain())
            .toList();
    putAll(domains, input.outputs(), inputDomains);
  }

  private static void putAll(
      Map<Integer, Domain> domains, List<Column> columns, List<Domain> columnDomains) {
    for (int i = 0; i < columns.size(); i++) {
      domains.put(columns.get(i).id(), columnDomains.get(i));
    }
  }

  private static Domain lookUp(Map<Integer, Domain> domains, Column column) {
    return requireNonNull(domains.get(column.id()), () -> "no input defines " + column);
  }
}
