package dev.trivet.plan;

/** What a worker measures for each operator. No value includes the operator's inputs. */
public enum OperatorMetric {
  /** The output rows. */
  ROW_COUNT,
  /** The stored rows that a scan has read, before its filters. */
  SCANNED_ROW_COUNT,
  /** The pairs with equal keys on which a join has evaluated its condition. */
  COMPARED_PAIR_COUNT,
  CPU_NANOS,
  /** The part of {@link #CPU_NANOS} that ends an input's pipeline: a build, or the sending side. */
  SINK_CPU_NANOS,
  /** The bytes requested from disks and from other workers' disks, spill files included. */
  READ_BYTES,
  /** The payloads sent or relayed to other workers. */
  SENT_BYTES,
  SPILLED_BYTES,
  PEAK_MEMORY_BYTES,
  /** The flag of each {@link RuntimeChoices.Choice} that was used. Its sum is the union. */
  CHOICE_FLAGS,
  /** When a lane last ended its output, from the attempt's start; 0 if none has. */
  FINISH_NANOS
}
