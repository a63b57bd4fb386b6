package dev.trivet.plan;

import java.util.List;

/**
 * An index over a join's build rows. A pair of rows is a candidate if it has the join's keys,
 * passes both filters, and satisfies all {@code keys} and {@code bounds}. Each pair that satisfies
 * the join's residual is a candidate of at least one of its indexes, and the residual is still
 * evaluated on each candidate. No expression is volatile, and each reads only columns that the
 * residual reads.
 *
 * @param keys equalities
 * @param bounds at most two inequalities. The rows of one key are sorted by the first.
 */
public record JoinIndex(
    Expression probeFilter, Expression buildFilter, List<Key> keys, List<Bound> bounds) {
  /** The memory for each build row: five ints, three longs, and a tree's inner levels. */
  public static final int BYTES_PER_ROW = 5 * Integer.BYTES + 3 * Long.BYTES + 2;

  /** A comparison of two key-compatible operands, each over one input. */
  public sealed interface Term {
    Expression probe();

    Expression build();
  }

  /** An equality. If {@code nullSafe}, NULL equals NULL. */
  public record Key(Expression probe, Expression build, boolean nullSafe) implements Term {}

  /**
   * {@code build <= probe} if {@code lower}, else {@code build >= probe}. If {@code strict}, equal
   * operands do not satisfy it.
   */
  public record Bound(Expression probe, Expression build, boolean lower, boolean strict)
      implements Term {}
}
