package dev.trivet.plan;

/** The rows of each partition whose rank by {@code function} is at most {@code maxRank}. */
public record RankLimit(Function function, int maxRank) {
  /** The window functions that rank rows. */
  public enum Function {
    ROW_NUMBER,
    RANK,
    DENSE_RANK
  }
}
