package dev.trivet.execution.slice;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What all slices derive from a final aggregate that may run as {@link DenseGroups}: one that reads
 * a repartition, whose keys are integers without NULLs, and whose calls each merge as one long.
 */
public final class DenseGroupSpec {
  /** A sender's sum of {@link CodedRows#MAX_ROW_COUNT} such values has at most 18 digits. */
  private static final long MAX_SUMMED_MAGNITUDE = 1L << 34;

  private static final Set<String> MERGE_FUNCTIONS = Set.of("sum", "min", "max");

  public final Exchange exchange;

  /** The rows that the tasks combine. */
  public final PlanNode input;

  final Aggregate aggregate;
  final int[] keyIndexes;
  final List<Field> inputFields;
  final List<Field> outputFields;

  /** The input columns that the calls read. */
  final List<Column> arguments;

  final List<AggregateCall> partialCalls = new ArrayList<>();
  final List<AggregateCall> mergeCalls = new ArrayList<>();

  private DenseGroupSpec(Aggregate aggregate, Exchange exchange, Domains domains) {
    this.aggregate = aggregate;
    this.exchange = exchange;
    // The plan's partial aggregate is replaced too.
    Aggregate first =
        exchange.input() instanceof Aggregate partial
                && partial.partial()
                && partial.keys().containsAll(aggregate.keys())
            ? partial
            : null;
    input = first == null ? exchange.input() : first.input();
    keyIndexes = Column.findIndexes(aggregate.keys(), input.outputs());
    inputFields = domains.deriveFields(input);
    outputFields = domains.deriveFields(aggregate);
    Map<Column, Column> states = new HashMap<>();
    for (AggregateCall call : (first == null ? aggregate : first).calls()) {
      DataType type = call.output().type();
      DataType stateType =
          call.function().equals("sum") && type.kind() == DataType.Kind.DECIMAL
              ? DataType.decimal(DataType.MAX_LONG_PRECISION, type.scale())
              : type;
      Column state = new Column(call.output().id(), call.output().name(), stateType);
      states.put(call.output(), state);
      partialCalls.add(
          new AggregateCall(
              state, call.function(), call.arguments(), false, call.filter(), List.of()));
    }
    for (AggregateCall call : aggregate.calls()) {
      List<Column> merged = first == null ? List.of(call.output()) : call.arguments();
      Column state = merged.size() == 1 ? states.get(merged.getFirst()) : null;
      String function = first == null && call.function().equals("count") ? "sum" : call.function();
      if (state != null
          && (first == null || call.filter() == null)
          && MERGE_FUNCTIONS.contains(function)) {
        mergeCalls.add(
            new AggregateCall(call.output(), function, List.of(state), false, null, List.of()));
      }
    }
    arguments =
        partialCalls.stream()
            .flatMap(
                call -> Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter())))
            .distinct()
            .toList();
  }

  /** Returns the specs of the aggregates of {@code plan} that may be dense, by identity. */
  public static IdentityHashMap<PlanNode, DenseGroupSpec> findAll(SlicePlan plan, Domains domains) {
    IdentityHashMap<PlanNode, DenseGroupSpec> specs = new IdentityHashMap<>();
    for (PlanNode node : plan.getSlicedNodes()) {
      if (node instanceof Aggregate aggregate
          && !aggregate.partial()
          && aggregate.input() instanceof Exchange exchange
          && exchange.routing() instanceof Routing.Hash hash
          && hash.hotKeyHashes().isEmpty()
          && aggregate.keys().containsAll(hash.keys())) {
        var spec = new DenseGroupSpec(aggregate, exchange, domains);
        if (spec.isSupported()) {
          specs.put(aggregate, spec);
        }
      }
    }
    return specs;
  }

  Field getField(Column column) {
    return inputFields.get(column.findIndex(input.outputs()));
  }

  List<Column> listStates() {
    return partialCalls.stream().map(AggregateCall::output).toList();
  }

  private boolean isSupported() {
    return mergeCalls.size() == aggregate.calls().size()
        && aggregate.keys().stream()
            .allMatch(key -> key.type().isOrderedLong() && !getField(key).domain().nullable())
        && arguments.stream().allMatch(column -> column.type().isOrderedLong())
        && listStates().stream().allMatch(state -> state.type().isOrderedLong())
        && partialCalls.stream().allMatch(this::isSupported);
  }

  private boolean isSupported(AggregateCall call) {
    if (!call.function().equals("sum")) {
      return Set.of("count", "min", "max").contains(call.function());
    }
    Domain domain = getField(call.arguments().getFirst()).domain();
    return domain.minimum() >= -MAX_SUMMED_MAGNITUDE && domain.maximum() <= MAX_SUMMED_MAGNITUDE;
  }
}
