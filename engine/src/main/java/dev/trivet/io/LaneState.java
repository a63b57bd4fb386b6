package dev.trivet.io;

/** What one lane of a worker does at an instant. {@link LaneLedger} assigns exactly one. */
public enum LaneState {
  /** Uses CPU time in an operator. */
  COMPUTING,
  /** Runs a thread without CPU time: the kernel, the host or a collection has taken the core. */
  PREEMPTED,
  /** A thread is runnable, but its carrier serves another statement or has not been scheduled. */
  CORE,
  /** Waits for a table's file. */
  DISK,
  /** Waits for a temporary file: a spill, or a fragment's stored output. */
  SPILL,
  /** Waits for a reservation in the memory pool. */
  MEMORY,
  /** Waits for a peer while this worker's own link is saturated. */
  LINK,
  /** Has rows to send, for which their receiver has no room. */
  CREDITS,
  /** Waits for the reply to a lookup or a call. */
  REPLY,
  /** Waits for the rows or requests of an exchange. */
  INPUT,
  /** Waits for a hash table or a runtime filter, whose builders wait for nothing else here. */
  BUILD,
  /** Has nothing to do while other lanes compute. */
  SERIAL,
  /** The worker has done its part. */
  FINISHED,
  /** No thread runs, and none waits for a known cause. */
  OTHER;

  /** Returns whether a saturated link would explain a wait in this state. */
  boolean dependsOnLink() {
    return this == CREDITS || this == REPLY || this == INPUT || this == FINISHED;
  }
}
