package dev.trivet.io.control;

/** A resource of a node whose rate is measured. */
public enum NodeResource {
  DISK,
  LINK,
  CPU,
  /** The time for which neither signals nor a hypervisor suspend the process. */
  RUN_TIME
}
