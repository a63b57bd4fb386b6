package dev.trivet.optimizer.search;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.optimizer.rewrite.Inequality;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinIndex;
import dev.trivet.plan.JoinIndex.Bound;
import java.util.ArrayList;
import java.util.List;

/** Derives the {@link JoinIndex} whose candidates include all pairs that satisfy a conjunction. */
final class IndexTerms {
  private final JoinProblem problem;
  private final List<Expression> probeFilters = new ArrayList<>();
  private final List<Expression> buildFilters = new ArrayList<>();
  private final List<JoinIndex.Key> keys = new ArrayList<>();
  private final List<Bound> bounds = new ArrayList<>();

  private IndexTerms(JoinProblem problem) {
    this.problem = problem;
  }

  static JoinIndex deriveIndex(JoinProblem problem, List<Expression> conjuncts) {
    IndexTerms terms = new IndexTerms(problem);
    conjuncts.stream()
        .filter(conjunct -> !ExpressionProperties.isVolatile(conjunct))
        .forEach(terms::addConjunct);
    return new JoinIndex(
        Expressions.combineConjuncts(terms.probeFilters),
        Expressions.combineConjuncts(terms.buildFilters),
        terms.keys,
        terms.chooseBounds());
  }

  private void addConjunct(Expression conjunct) {
    Predicates.Equality equality = Predicates.findEquality(conjunct);
    if (readsOnly(conjunct, problem.probeMask())) {
      probeFilters.add(conjunct);
    } else if (readsOnly(conjunct, problem.buildMask())) {
      buildFilters.add(conjunct);
    } else if (equality != null) {
      if (areOperands(equality.left(), equality.right())) {
        keys.add(new JoinIndex.Key(equality.left(), equality.right(), equality.nullSafe()));
      } else if (areOperands(equality.right(), equality.left())) {
        keys.add(new JoinIndex.Key(equality.right(), equality.left(), equality.nullSafe()));
      }
    } else {
      Inequality.findImplied(conjunct).forEach(this::addBound);
    }
  }

  private void addBound(Inequality inequality) {
    if (areOperands(inequality.larger(), inequality.smaller())) {
      bounds.add(
          new Bound(
              inequality.larger(), inequality.smaller(), /* lower= */ true, inequality.strict()));
    } else if (areOperands(inequality.smaller(), inequality.larger())) {
      bounds.add(
          new Bound(
              inequality.smaller(), inequality.larger(), /* lower= */ false, inequality.strict()));
    }
  }

  /**
   * Of more than two bounds, prefers opposite ones, and then those that enclose the same columns.
   */
  private List<Bound> chooseBounds() {
    List<Bound> best = bounds;
    int bestScore = -1;
    for (int i = 0; i < bounds.size(); i++) {
      Bound first = bounds.get(i);
      for (Bound second : bounds.subList(i + 1, bounds.size())) {
        boolean sharesColumns =
            haveSameColumns(first.probe(), second.probe())
                || haveSameColumns(first.build(), second.build());
        int score = first.lower() == second.lower() ? 0 : sharesColumns ? 2 : 1;
        if (score > bestScore) {
          best = List.of(first, second);
          bestScore = score;
        }
      }
    }
    return best;
  }

  private static boolean haveSameColumns(Expression first, Expression second) {
    return Expressions.findColumns(first).equals(Expressions.findColumns(second));
  }

  private boolean areOperands(Expression probe, Expression build) {
    return readsOnly(probe, problem.probeMask()) && readsOnly(build, problem.buildMask());
  }

  private boolean readsOnly(Expression expression, long mask) {

    return Expressions.findColumns(expression).stream()
        .allMatch(column -> (problem.estimator().getInputMask(column) & mask) != 0);
  }
}
