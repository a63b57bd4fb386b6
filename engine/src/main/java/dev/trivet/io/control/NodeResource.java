package dev.trivet.io.control;

/** A resource of a node whose rate is measured. */
public enum NodeResource {
  DISK,
  LINK,
  CPU
}
