package dev.trivet.node;

import java.util.Locale;

/** A node's state as one coordinator sees it. */
public enum NodeState {
  /** Its connection has closed, or it has not registered. */
  DOWN,
  /** Its connection is open, but heartbeats do not make the round trip. */
  UNREACHABLE,
  /** Its data directories belong to another cluster, so it is not admitted. */
  FOREIGN,
  /** It runs, but may lack committed data. A worker in this state can run lanes. */
  CATCHING_UP,
  READY,
  /** A coordinator that is shutting down, and only finishes its open transactions. */
  DRAINING;

  public boolean isUp() {
    return this == CATCHING_UP || this == READY;
  }

  /** Returns the name that users see. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
