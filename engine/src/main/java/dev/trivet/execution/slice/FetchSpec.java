package dev.trivet.execution.slice;

import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.FieldArrays;
import dev.trivet.execution.join.JoinSpec;
import dev.trivet.execution.join.SplitLookup;
import dev.trivet.execution.remote.LookupSpec;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.Routing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What all slices derive from a join that may run as a {@link FetchJoin}: one whose rows cross the
 * network, and whose probe rows may stay where they are.
 */
public final class FetchSpec {
  final Join join;

  /** The inputs without the join's own exchanges. */
  public final PlanNode probeInput;

  public final PlanNode buildInput;

  /** The join without keys, of the pending columns and the payload. Its match bit is bit 0. */
  final JoinSpec joinSpec;

  final int[] probeKeyIndexes;
  final int[] buildKeyIndexes;
  final int[] pendingIndexes;
  final List<Field> pendingFields;
  final List<Field> buildFields;
  final RowLayout payloadLayout;
  final int[] payloadIndexes;

  /** The width of each payload word in a message. */
  final int[] wordWidths;

  private FetchSpec(Join join, Domains domains) {
    this.join = join;
    probeInput = join.left() instanceof Exchange exchange ? exchange.input() : join.left();
    buildInput = join.right() instanceof Exchange exchange ? exchange.input() : join.right();
    probeKeyIndexes =
        Column.findIndexes(join.keys().stream().map(JoinKey::left).toList(), probeInput.outputs());
    buildKeyIndexes =
        Column.findIndexes(join.keys().stream().map(JoinKey::right).toList(), buildInput.outputs());
    Map<Column, Column> probeKeys = LookupSpec.findProbeKeys(join);
    Expression residual = Expressions.substitute(join.residual(), probeKeys);
    List<Column> outputs =
        join.outputs().stream().map(column -> probeKeys.getOrDefault(column, column)).toList();
    Set<Column> used = Expressions.findColumns(residual);
    List<Column> pending =
        probeInput.outputs().stream()
            .filter(column -> outputs.contains(column) || used.contains(column))
            .toList();
    pendingIndexes = Column.findIndexes(pending, probeInput.outputs());
    pendingFields =
        Arrays.stream(pendingIndexes).mapToObj(domains.deriveFields(probeInput)::get).toList();
    buildFields = domains.deriveFields(buildInput);
    PlanNode pendingRows =
        new ReadOutput(0, pending, pendingFields.stream().map(Field::domain).toList());
    joinSpec =
        new JoinSpec(
            new Join(
                join.id(),
                join.type(),
                pendingRows,
                buildInput,
                List.of(),
                residual,
                outputs,
                join.mark(),
                List.of(),
                join.maxResidentBytes()),
            pendingFields,
            buildFields);
    payloadLayout = SplitLookup.createCodec(joinSpec).layout();
    payloadIndexes = SplitLookup.getPayloadIndexes(joinSpec);
    wordWidths = new int[payloadLayout.getWordCount()];
    Arrays.setAll(wordWidths, word -> FieldArrays.getWidth(payloadLayout.getWordBits(word)));
  }

  /** Returns the specs of the joins of {@code plan} that may fetch, by join id. */
  public static Map<Integer, FetchSpec> findAll(PlanNode root, SlicePlan plan, Domains domains) {
    Map<Integer, FetchSpec> specs = new HashMap<>();
    for (PlanNode node : plan.getSlicedNodes()) {
      if (node instanceof Join join
          && plan.isSliced(join)
          && join.runtimeFilters().isEmpty()
          && join.keys().stream().allMatch(RangeTracer::hasOrderedKey)
          && mayKeepProbeRows(root, join)) {
        FetchSpec spec = new FetchSpec(join, domains);
        if (SplitLookup.allowsLookup(spec.joinSpec)
            && Stream.concat(spec.pendingFields.stream(), spec.buildFields.stream())
                .allMatch(RowLayout::isPacked)) {
          specs.put(join.id(), spec);
        }
      }
    }
    return specs;
  }

  /** Returns the exchanges that a fetch replaces. */
  public List<Exchange> listExchanges() {
    return join.children().stream()
        .filter(Exchange.class::isInstance)
        .map(Exchange.class::cast)
        .toList();
  }

  /** Returns an array of {@code rowCount} fields for each word of the payload. */
  byte[][] allocatePayloads(int rowCount) {
    return Arrays.stream(wordWidths)
        .mapToObj(
            width -> new byte[FieldArrays.countBytes(rowCount, width) + ByteInput.PADDING_BYTES])
        .toArray(byte[][]::new);
  }

  /** A probe key that stands for a build key is outside that key's domain in an unmatched row. */
  boolean allowsChain() {
    return join.keys().stream().noneMatch(key -> join.outputs().contains(key.right()));
  }

  int getRowBitCount() {
    return Arrays.stream(wordWidths).sum();
  }

  /** A repartitioned join may keep its rows only if nothing relies on where they would arrive. */
  @SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
  private static boolean mayKeepProbeRows(PlanNode root, Join join) {
    if (!(join.left() instanceof Exchange exchange) || join.isRemote()) {
      return join.isRemote() || join.isReplicated();
    }
    if (!(exchange.routing() instanceof Routing.Hash) || join.isReplicated()) {
      return false;
    }
    boolean isRouted = false;
    for (PlanNode node : SliceRegion.listPath(root)) {
      if (node == join) {
        return isRouted;
      }
      isRouted =
          switch (node) {
            case Exchange above -> isRouted || !(above.routing() instanceof Routing.Lookup);
            case Filter _, Project _, Expand _, PlanNode.TopFilter _ -> isRouted;
            case Aggregate aggregate -> isRouted && aggregate.partial();
            case Join above -> isRouted && (above.isReplicated() || above.isRemote());
            case PlanNode.Sort sort -> isRouted && sort.offset() == 0;
            default -> false;
          };
    }
    return false;
  }
}
