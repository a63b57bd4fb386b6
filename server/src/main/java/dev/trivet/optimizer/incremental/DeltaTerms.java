package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.AppendLog.ColumnRange;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.SharedInputs;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Derives the rows that appends add to a repeatable plan. For an inner join these are {@code new(L)
 * JOIN all(R)} and {@code old(L) JOIN new(R)}, so there is at most one term for each scan.
 *
 * @param appends by table id
 */
record DeltaTerms(Map<Long, AppendedRows> appends, ColumnAllocator allocator) {
  /** Each term is a copy of the plan, and has its own search. */
  private static final int MAX_TERM_COUNT = 16;

  /** Returns a plan with the outputs of {@code plan}, or null if it may also have lost rows. */
  @Nullable PlanNode planNewRows(PlanNode plan) {
    // The uses of a shared input differ from term to term.
    List<PlanNode> terms =
        findTerms(SharedInputs.inlineReferences(plan, this::hasAppends, allocator));
    if (terms == null || terms.size() > MAX_TERM_COUNT) {
      return null;
    }
    return switch (terms.size()) {
      case 0 -> new Values(plan.outputs(), List.of());
      case 1 -> terms.getFirst();
      default ->
          new Union(
              terms.stream().map(term -> PlanNodes.copyPlan(term, allocator)).toList(),
              plan.outputs());
    };
  }

  private boolean hasAppends(PlanNode node) {
    return ChangedKeys.hasAppends(node, appends);
  }

  private @Nullable List<PlanNode> findTerms(PlanNode node) {
    if (!hasAppends(node)) {
      return List.of();
    }
    return switch (node) {
      case Scan scan -> List.of(getAppends(scan).selectNewRows(scan, allocator));
      case Filter _, Project _, Expand _ ->
          mapTerms(node.children().getFirst(), term -> PlanNodes.replaceInput((Unary) node, term));
      case Sort sort when !PlanNodes.dropsRows(sort) -> findTerms(sort.input());
      case Union union -> findUnionTerms(union);
      case Join join -> findJoinTerms(join);
      default -> findNewKeyTerm(node);
    };
  }

  private @Nullable List<PlanNode> mapTerms(PlanNode input, UnaryOperator<PlanNode> mapper) {
    List<PlanNode> terms = findTerms(input);
    return terms == null ? null : terms.stream().map(mapper).toList();
  }

  private @Nullable List<PlanNode> findUnionTerms(Union union) {
    List<PlanNode> terms = new ArrayList<>();
    for (PlanNode child : union.children()) {
      List<PlanNode> childTerms =
          mapTerms(child, term -> new Project(term, union.outputs(), List.copyOf(term.outputs())));
      if (childTerms == null) {
        return null;
      }
      terms.addAll(childTerms);
    }
    return terms;
  }

  private @Nullable List<PlanNode> findJoinTerms(Join join) {
    boolean isLinear =
        join.type() == JoinType.INNER
            || (!join.type().tracksRightMatches() && !hasAppends(join.right()));
    if (!isLinear || join.children().stream().allMatch(this::hasAppends)) {
      List<PlanNode> term = findNewKeyTerm(join);
      if (term != null || !isLinear) {
        return term;
      }
    }
    List<PlanNode> leftTerms =
        mapTerms(join.left(), term -> replaceInputs(join, term, join.right()));
    List<PlanNode> rightTerms =
        mapTerms(join.right(), term -> replaceInputs(join, selectOldRows(join.left()), term));
    return leftTerms == null || rightTerms == null ? null : PlanNodes.concat(leftTerms, rightTerms);
  }

  private static Join replaceInputs(Join join, PlanNode left, PlanNode right) {
    return PlanNodes.createJoin(
        join.type(), left, right, join.residual(), join.outputs(), join.mark());
  }

  private PlanNode selectOldRows(PlanNode plan) {
    return mapAppendedScans(plan, scan -> getAppends(scan).selectOldRows(scan));
  }

  private @Nullable List<PlanNode> findNewKeyTerm(PlanNode node) {
    return ChangedKeys.findAll(node, appends).stream()
        .filter(ChangedKeys::areAllNew)
        .findFirst()
        .map(keys -> List.of(mapAppendedScans(node, scan -> selectNewKeys(scan, keys))))
        .orElse(null);
  }

  private PlanNode selectNewKeys(Scan scan, ChangedKeys keys) {
    ScanColumn key =
        scan.columns().stream()
            .filter(column -> keys.scanColumns().contains(column.column()))
            .findFirst()
            .orElseThrow();
    ColumnRange range = Objects.requireNonNull(getAppends(scan).findRange(key));
    return range.previousMaximum() < keys.minimum()
        ? getAppends(scan).selectNewRows(scan, allocator)
        : new Filter(scan, AppendedRows.createComparison(">=", key.column(), keys.minimum()));
  }

  private PlanNode mapAppendedScans(PlanNode plan, Function<Scan, PlanNode> mapper) {
    return PlanNodes.transformBottomUp(
        plan, node -> node instanceof Scan scan && hasAppends(scan) ? mapper.apply(scan) : node);
  }

  private AppendedRows getAppends(Scan scan) {
    return Objects.requireNonNull(appends.get(scan.tableId()));
  }
}
