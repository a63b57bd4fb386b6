package dev.trivet.benchmark;

import java.util.Locale;
import java.util.stream.Stream;

/** The planner settings that {@link ShapeBenchmark} compares with the defaults. */
public enum ShapeVariant {
  DEFAULT(),
  LEFT_DEEP("strategy = left_deep"),
  RIGHT_DEEP("strategy = right_deep"),
  SEGMENTED_BY_MEMORY("strategy = segmented_by_memory"),
  MATERIALIZE_ALL("strategy = materialize_all"),
  REPARTITION("join_distribution = repartition"),
  UNIFORM("node_shares = uniform"),
  NO_FILTERS("runtime_filters = off"),
  /** One pipeline that repartitions at every join, which stalls on the network. */
  ONE_PIPELINE("strategy = right_deep", "join_distribution = repartition"),
  /** Segmented right-deep trees as published: no use of rates, placement or filters. */
  PUBLISHED(
      "strategy = segmented_by_memory",
      "join_distribution = repartition",
      "node_shares = uniform",
      "runtime_filters = off");

  private final String script;

  ShapeVariant(String... assignments) {
    script =
        String.join(
            "",
            Stream.of(assignments).map(assignment -> "SET trivet." + assignment + ";").toList());
  }

  /** Returns the statements that select this variant in a new session. */
  String getScript() {
    return script;
  }

  /** Returns whether this variant fixes the strategy and nothing else. */
  boolean isForcedStrategy() {
    return compareTo(LEFT_DEEP) >= 0 && compareTo(MATERIALIZE_ALL) <= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
