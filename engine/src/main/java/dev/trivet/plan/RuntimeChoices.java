package dev.trivet.plan;

import dev.trivet.io.WorkMeter;
import java.util.Set;

/**
 * The entries of {@code trivet.disabled_optimizations} and {@code trivet.forced_optimizations} that
 * workers decide, from the rows that they have received.
 */
public record RuntimeChoices(Set<Choice> disabled, Set<Choice> forced) {
  public static final RuntimeChoices DEFAULT = new RuntimeChoices(Set.of(), Set.of());

  /** Each has the name of an optimization of the planner's settings, which describe it. */
  public enum Choice {
    RADIX_PARTITIONS,
    HASH_WINDOWS,
    ARRAY_TABLES,
    COMPACT_TABLES,
    LOOKUP_CHAINS,
    PAYLOAD_DICTIONARIES,
    SHARED_READS,
    SEND_QUEUES,
    RECEIVER_PRIORITY,
    WORK_STEALING;

    /** Returns this choice's bit of {@link OperatorMetric#CHOICE_FLAGS}. */
    public long getFlag() {
      return 1L << ordinal();
    }

    /** Reports this choice for the operator that the calling thread works for. */
    public void recordUse() {
      WorkMeter.getCurrent().addFlags(getFlag());
    }
  }

  public boolean allows(Choice choice) {
    return !disabled.contains(choice);
  }

  public boolean forces(Choice choice) {
    return forced.contains(choice);
  }
}
