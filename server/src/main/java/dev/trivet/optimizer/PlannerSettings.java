package dev.trivet.optimizer;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The {@code trivet.*} session settings that restrict the plan search. */
public record PlannerSettings(
    Strategy strategy,
    JoinDistribution joinDistribution,
    NodeShares nodeShares,
    Switch runtimeFilters,
    MirrorOutputs mirrorOutputs) {
  private static final String STRATEGY = "trivet.strategy";
  private static final String JOIN_DISTRIBUTION = "trivet.join_distribution";
  private static final String NODE_SHARES = "trivet.node_shares";
  private static final String RUNTIME_FILTERS = "trivet.runtime_filters";
  private static final String MIRROR_OUTPUTS = "trivet.mirror_outputs";

  /** The names that {@link #withValue} and {@link #getValue} accept. */
  public static final List<String> NAMES =
      List.of(STRATEGY, JOIN_DISTRIBUTION, NODE_SHARES, RUNTIME_FILTERS, MIRROR_OUTPUTS);

  public static final PlannerSettings DEFAULT =
      new PlannerSettings(
          Strategy.BALANCED,
          JoinDistribution.AUTO,
          NodeShares.MEASURED,
          Switch.ON,
          MirrorOutputs.AUTO);

  /** Which shapes the search may choose. */
  public enum Strategy {
    /** Any shape and any boundary. */
    BALANCED,
    /** Each join builds on the previous join's output and probes with a base input. */
    LEFT_DEEP,
    /** Each join builds on a base input, and one probe input streams through all of them. */
    RIGHT_DEEP,
    /** Right-deep, cut by a disk boundary wherever the hash tables would exceed memory. */
    SEGMENTED_BY_MEMORY,
    /** Each join's output is written to disk. */
    MATERIALIZE_ALL
  }

  /** How a join's inputs may meet. */
  public enum JoinDistribution {
    AUTO,
    /** The textbook plan: both inputs of every equijoin are repartitioned. */
    REPARTITION
  }

  /** How buckets are divided among the workers. */
  public enum NodeShares {
    /** In proportion to each worker's measured rates. */
    MEASURED,
    UNIFORM
  }

  /** The values of a setting that is on or off. */
  public enum Switch {
    ON,
    OFF
  }

  /** Whether fragment outputs get a second copy on another worker's disk. */
  public enum MirrorOutputs {
    AUTO,
    ON,
    OFF
  }

  /**
   * Returns these settings after {@code SET name = value}. {@code name} is one of {@link #NAMES}.
   */
  public PlannerSettings withValue(String name, String value) {
    getSetting(name);
    return new PlannerSettings(
        name.equals(STRATEGY) ? parseValue(name, value, Strategy.values()) : strategy,
        name.equals(JOIN_DISTRIBUTION)
            ? parseValue(name, value, JoinDistribution.values())
            : joinDistribution,
        name.equals(NODE_SHARES) ? parseValue(name, value, NodeShares.values()) : nodeShares,
        name.equals(RUNTIME_FILTERS) ? parseValue(name, value, Switch.values()) : runtimeFilters,
        name.equals(MIRROR_OUTPUTS)
            ? parseValue(name, value, MirrorOutputs.values())
            : mirrorOutputs);
  }

  public PlannerSettings withStrategy(Strategy newStrategy) {
    return new PlannerSettings(
        newStrategy, joinDistribution, nodeShares, runtimeFilters, mirrorOutputs);
  }

  /** Returns the text of {@code SHOW name}. */
  public String getValue(String name) {
    return formatValue(getSetting(name));
  }

  private Enum<?> getSetting(String name) {
    return switch (name) {
      case STRATEGY -> strategy;
      case JOIN_DISTRIBUTION -> joinDistribution;
      case NODE_SHARES -> nodeShares;
      case RUNTIME_FILTERS -> runtimeFilters;
      case MIRROR_OUTPUTS -> mirrorOutputs;
      default ->
          throw new TrivetException(
              SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    };
  }

  private static <T extends Enum<T>> T parseValue(String name, String value, T[] choices) {
    for (T choice : choices) {
      if (choice.name().equalsIgnoreCase(value)) {
        return choice;
      }
    }
    List<String> available = Arrays.stream(choices).map(PlannerSettings::formatValue).toList();
    throw new TrivetException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"%s\": \"%s\" (available values: %s)"
            .formatted(name, value, String.join(", ", available)));
  }

  private static String formatValue(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
