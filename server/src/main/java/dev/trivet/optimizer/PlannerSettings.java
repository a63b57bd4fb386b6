package dev.trivet.optimizer;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.RowCountFactor;
import dev.trivet.plan.RuntimeChoices;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The {@code trivet.*} session settings that restrict the plan search.
 *
 * @param forcedOptimizations those that apply even where they are predicted to lose, so that tests
 *     reach them on small tables
 * @param diskRateFactor the search assumes this many times the measured disk rates, which shows the
 *     plan for other hardware. Node shares still follow the measured rates.
 * @param linkRateFactor the same for links
 * @param loadAwarePlanning whether both factors also follow what other queries leave of each
 *     resource. Off, because it has shortened no measured wait (journal/query-scheduling.md). Turn
 *     it on where plans can trade between resources and one of them is saturated for long periods.
 * @param rowCountFactors corrects the estimates of joins, or misleads the search on purpose
 */
public record PlannerSettings(
    Strategy strategy,
    JoinDistribution joinDistribution,
    NodeShares nodeShares,
    Switch runtimeFilters,
    MirrorOutputs mirrorOutputs,
    Set<Optimization> disabledOptimizations,
    Set<Optimization> forcedOptimizations,
    double diskRateFactor,
    double linkRateFactor,
    Switch loadAwarePlanning,
    List<RowCountFactor> rowCountFactors) {
  private static final String STRATEGY = "trivet.strategy";
  private static final String JOIN_DISTRIBUTION = "trivet.join_distribution";
  private static final String NODE_SHARES = "trivet.node_shares";
  private static final String RUNTIME_FILTERS = "trivet.runtime_filters";
  private static final String MIRROR_OUTPUTS = "trivet.mirror_outputs";
  private static final String DISABLED_OPTIMIZATIONS = "trivet.disabled_optimizations";
  private static final String FORCED_OPTIMIZATIONS = "trivet.forced_optimizations";
  private static final String DISK_RATE_FACTOR = "trivet.disk_rate_factor";
  private static final String LINK_RATE_FACTOR = "trivet.link_rate_factor";
  private static final String LOAD_AWARE_PLANNING = "trivet.load_aware_planning";
  private static final String ROW_COUNT_FACTORS = "trivet.row_count_factors";
  private static final double MAX_RATE_FACTOR = 1000;

  /** The names that {@link #withValue} and {@link #getValue} accept. */
  public static final List<String> NAMES =
      List.of(
          STRATEGY,
          JOIN_DISTRIBUTION,
          NODE_SHARES,
          RUNTIME_FILTERS,
          MIRROR_OUTPUTS,
          DISABLED_OPTIMIZATIONS,
          FORCED_OPTIMIZATIONS,
          DISK_RATE_FACTOR,
          LINK_RATE_FACTOR,
          LOAD_AWARE_PLANNING,
          ROW_COUNT_FACTORS);

  public static final PlannerSettings DEFAULT =
      new PlannerSettings(
          Strategy.BALANCED,
          JoinDistribution.AUTO,
          NodeShares.MEASURED,
          Switch.ON,
          MirrorOutputs.AUTO,
          Set.of(),
          Set.of(),
          1,
          1,
          Switch.OFF,
          List.of());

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

  /** The rules and choices that can be disabled one at a time, to measure what each gains. */
  public enum Optimization {
    /**
     * Computing a common table expression in place, if it has one use or only scans and filters.
     */
    CHEAP_CTE_INLINING(true),
    /** Joining a subquery of exactly one row without a check of its row count. */
    SINGLE_ROW_JOINS(true),
    /** Moving each conjunct as close to the scans as it can go. The next four rules need it. */
    PREDICATE_PUSHDOWN(true),
    /** Turning a subquery test that a filter requires into a semi or an anti join. */
    SEMI_JOIN_CONVERSION(true),
    /** Turning a LEFT join whose matches a filter drops into an anti join. */
    ANTI_JOIN_CONVERSION(true),
    /** Leaving out the NULL-extended rows of an outer join, if a filter drops them. */
    OUTER_JOIN_SIMPLIFICATION(true),
    /** Giving a join's inputs the filters that follow from its condition. */
    PREDICATE_INFERENCE(true),
    /** Filtering a shared subplan by the OR of its references' filters. */
    SHARED_FILTERS(true),
    /** Replacing a join with one row of constants by those constants. */
    CONSTANT_JOINS(true),
    /** Removing a LEFT join that cannot change the result. */
    UNUSED_JOINS(true),
    /** Removing a LEFT join or a DISTINCT that an enforced key makes redundant. */
    ENFORCED_KEYS(true),
    /** Turning a scan's filter on functions of a date or timestamp into ranges of the column. */
    CALENDAR_RANGES(true),
    /** Telling a window that a filter keeps only the first ranks of each partition. */
    RANK_LIMITS(true),
    /** Giving an aggregate as few states as possible. */
    AGGREGATE_SIMPLIFICATION(true),
    /** Carrying a NUMERIC as a DECIMAL and a scale. */
    NUMERIC_SPLITTING(true),
    /** Carrying a wide DECIMAL as a long where its values fit. */
    DECIMAL_NARROWING(true),
    /** Sending an equijoin's whole build side to every worker. */
    REPLICATION(true),
    /** Computing a small replicated build side on each worker, from its copy of the table. */
    TABLE_COPIES,
    /** Joining an input where it is, because it is already partitioned by the key. */
    PARTITION_REUSE,
    /** Sending only the keys of the probe rows to the owners of a partitioned build side. */
    REMOTE_LOOKUPS,
    /** Repartitioning a remote lookup's build side so that each worker's integer keys are dense. */
    STRIPED_KEYS,
    /** Computing an expression on the small join input that it reads, in place of its operands. */
    EARLY_PROJECTIONS,
    /** Building a hash table on the output of another join. */
    BUSHY_JOINS,
    /** Indexing a build side by the inequalities and disjunctions of the join condition. */
    JOIN_INDEXES,
    /** Running a co-located join or aggregate for several small buckets together. */
    BUCKET_GROUPS,
    /** Indexing a lookup join's rows directly by their dense keys. */
    ARRAY_TABLES,
    /** Storing a lookup join's rows in few bytes, without the key bits that locate them. */
    COMPACT_TABLES,
    /** Leaving a lookup join's unmatched rows in the batch for the next join to drop. */
    LOOKUP_CHAINS,
    /** Emitting the strings of a small join table as dictionary codes. */
    PAYLOAD_DICTIONARIES,
    /** Reading the chunks that several scans of a fragment need from the disks once. */
    SHARED_READS,
    /** Queueing the rows and lookups for a slow worker on their senders, which then continue. */
    SEND_QUEUES,
    /** Processing received rows and lookups before the worker's own scans. */
    RECEIVER_PRIORITY,
    /** Running other workers' unstarted splits on a worker that has finished its own. */
    WORK_STEALING,
    /** Building a part of a repartitioned join's table twice, and probing the less busy copy. */
    SECOND_OWNERS,
    /** Buffering the input of an aggregate or window, to process it in cache-sized partitions. */
    RADIX_PARTITIONS,
    /** Computing a window's aggregates of whole partitions without a sort. */
    HASH_WINDOWS,
    /** Ending a fragment between two joins, to free the memory of its hash tables. */
    STORED_BOUNDARIES,
    /** Repartitioning by disk rate in a plan that spills, or that stores outputs on disk. */
    DISK_WEIGHTED_PARTITIONS,
    /** Replacing a running plan whose row counts differ from their estimates. */
    REPLANNING,
    /** Keeping the probe rows of a frequent key where they are, and replicating its build rows. */
    HOT_KEYS,
    /**
     * Reading from the other replicas if a worker's disks are slow for its share, or fall behind.
     */
    REPLICA_READS,
    /** Probing in ranges whose results are mirrored, so that a failure repeats only the others. */
    CHECKPOINTS,
    /** Dropping the probe rows that cannot be among the first rows of a limited sort. */
    TOP_THRESHOLDS,
    /** Filtering a scan by the key range of a build side whose keys are too many to send. */
    RANGE_FILTERS,
    /** Running the joins that drop few rows after a limited sort, on its first rows alone. */
    DEFERRED_JOINS(true),
    /** Computing only those groups of a subquery that its join can match. */
    SEMI_JOIN_REDUCTION(true),
    /** Spreading a large window partition, or a large group of a percentile, over all lanes. */
    PARTITION_SPLITTING(true),
    /** Computing a large common table expression for each of its uses. */
    CTE_INLINING(true),
    EAGER_AGGREGATION(true),
    LATE_LOOKUPS(true);

    private static final List<Optimization> FORCIBLE =
        List.of(
            REPLANNING,
            REPLICA_READS,
            CHECKPOINTS,
            WORK_STEALING,
            JOIN_INDEXES,
            TABLE_COPIES,
            ARRAY_TABLES,
            COMPACT_TABLES,
            LOOKUP_CHAINS,
            PAYLOAD_DICTIONARIES,
            SEMI_JOIN_REDUCTION,
            PARTITION_SPLITTING,
            RADIX_PARTITIONS,
            PARTITION_REUSE,
            RANGE_FILTERS,
            EARLY_PROJECTIONS,
            DEFERRED_JOINS,
            CTE_INLINING,
            REPLICATION,
            REMOTE_LOOKUPS,
            EAGER_AGGREGATION,
            LATE_LOOKUPS);

    private final boolean isRule;

    Optimization() {
      this(false);
    }

    Optimization(boolean isRule) {
      this.isRule = isRule;
    }

    /**
     * Returns whether this names a rewrite of logical plans, and not only a choice of the search.
     */
    public boolean isRule() {
      return isRule;
    }

    public boolean canBeForced() {
      return FORCIBLE.contains(this);
    }
  }

  /** Returns the restrictions of the optimizations that workers decide. */
  public RuntimeChoices getRuntimeChoices() {
    return new RuntimeChoices(findChoices(disabledOptimizations), findChoices(forcedOptimizations));
  }

  private static Set<RuntimeChoices.Choice> findChoices(Set<Optimization> optimizations) {
    return Arrays.stream(RuntimeChoices.Choice.values())
        .filter(choice -> optimizations.contains(Optimization.valueOf(choice.name())))
        .collect(Collectors.toUnmodifiableSet());
  }

  public boolean forces(Optimization optimization) {
    return forcedOptimizations.contains(optimization);
  }

  /** Returns whether the search may use {@code optimization}. */
  public boolean allows(Optimization optimization) {
    return !disabledOptimizations.contains(optimization);
  }

  /**
   * Returns these settings after {@code SET name = value}. {@code name} is one of {@link #NAMES}.
   */
  public PlannerSettings withValue(String name, String value) {
    getValue(name);
    return new PlannerSettings(
        name.equals(STRATEGY) ? parseValue(name, value, Strategy.values()) : strategy,
        name.equals(JOIN_DISTRIBUTION)
            ? parseValue(name, value, JoinDistribution.values())
            : joinDistribution,
        name.equals(NODE_SHARES) ? parseValue(name, value, NodeShares.values()) : nodeShares,
        name.equals(RUNTIME_FILTERS) ? parseValue(name, value, Switch.values()) : runtimeFilters,
        name.equals(MIRROR_OUTPUTS)
            ? parseValue(name, value, MirrorOutputs.values())
            : mirrorOutputs,
        name.equals(DISABLED_OPTIMIZATIONS)
            ? parseOptimizations(name, value, Optimization.values())
            : disabledOptimizations,
        name.equals(FORCED_OPTIMIZATIONS)
            ? parseOptimizations(name, value, Optimization.FORCIBLE.toArray(Optimization[]::new))
            : forcedOptimizations,
        name.equals(DISK_RATE_FACTOR) ? parseRateFactor(name, value) : diskRateFactor,
        name.equals(LINK_RATE_FACTOR) ? parseRateFactor(name, value) : linkRateFactor,
        name.equals(LOAD_AWARE_PLANNING)
            ? parseValue(name, value, Switch.values())
            : loadAwarePlanning,
        name.equals(ROW_COUNT_FACTORS) ? RowCountFactor.parseList(name, value) : rowCountFactors);
  }

  /**
   * Returns these settings for a cluster that has {@code backlog} to do, if planning is load-aware.
   * The query gets half of the busiest resource, and more of the others.
   */
  public PlannerSettings withBacklog(Work backlog) {
    double longestSeconds =
        Math.max(
            backlog.cpuSeconds(), Math.max(backlog.diskSeconds(), backlog.getNetworkSeconds()));
    if (loadAwarePlanning == Switch.OFF || longestSeconds == 0) {
      return this;
    }
    double cpuShare = 2 * longestSeconds - backlog.cpuSeconds();
    double diskShare = 2 * longestSeconds - backlog.diskSeconds();
    double linkShare = 2 * longestSeconds - backlog.getNetworkSeconds();
    return withRateFactor(DISK_RATE_FACTOR, diskRateFactor * diskShare / cpuShare)
        .withRateFactor(LINK_RATE_FACTOR, linkRateFactor * linkShare / cpuShare);
  }

  private PlannerSettings withRateFactor(String name, double factor) {
    return withValue(
        name, Double.toString(Math.clamp(factor, 1 / MAX_RATE_FACTOR, MAX_RATE_FACTOR)));
  }

  public PlannerSettings withoutRuntimeFilters() {
    return withValue(RUNTIME_FILTERS, Switch.OFF.name());
  }

  public PlannerSettings withStrategy(Strategy newStrategy) {
    return withValue(STRATEGY, newStrategy.name());
  }

  /** Returns the text of {@code SHOW name}. */
  public String getValue(String name) {
    return switch (name) {
      case STRATEGY -> formatValue(strategy);
      case JOIN_DISTRIBUTION -> formatValue(joinDistribution);
      case NODE_SHARES -> formatValue(nodeShares);
      case RUNTIME_FILTERS -> formatValue(runtimeFilters);
      case MIRROR_OUTPUTS -> formatValue(mirrorOutputs);
      case DISABLED_OPTIMIZATIONS -> formatOptimizations(disabledOptimizations);
      case FORCED_OPTIMIZATIONS -> formatOptimizations(forcedOptimizations);
      case DISK_RATE_FACTOR -> Double.toString(diskRateFactor);
      case LINK_RATE_FACTOR -> Double.toString(linkRateFactor);
      case LOAD_AWARE_PLANNING -> formatValue(loadAwarePlanning);
      case ROW_COUNT_FACTORS ->
          rowCountFactors.stream().map(String::valueOf).collect(Collectors.joining(", "));
      default ->
          throw new TrivetException(
              SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    };
  }

  private static String formatOptimizations(Set<Optimization> optimizations) {
    return optimizations.stream()
        .sorted()
        .map(PlannerSettings::formatValue)
        .collect(Collectors.joining(", "));
  }

  private static Set<Optimization> parseOptimizations(
      String name, String value, Optimization... choices) {
    return Arrays.stream(value.split(","))
        .filter(item -> !item.isBlank())
        .map(item -> parseValue(name, item.strip(), choices))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static double parseRateFactor(String name, String value) {
    double factor = value.matches("\\d*\\.?\\d+") ? Double.parseDouble(value) : 0;
    if (factor < 1 / MAX_RATE_FACTOR || factor > MAX_RATE_FACTOR) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\" (expected a number from 0.001 to 1000)"
              .formatted(name, value));
    }
    return factor;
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
