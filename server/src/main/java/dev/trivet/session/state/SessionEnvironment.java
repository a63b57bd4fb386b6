package dev.trivet.session.state;

import dev.trivet.coordinator.Services;
import dev.trivet.session.monitoring.ClusterQueries;
import dev.trivet.session.monitoring.ClusterSessions;
import dev.trivet.session.monitoring.QueryLog;

/** What the sessions of one coordinator share. Thread-safe. */
public interface SessionEnvironment {
  Services getServices();

  QueryLog getQueryLog();

  ClusterQueries getClusterQueries();

  ClusterSessions getClusterSessions();

  SessionMemory.Pool getMemoryPool();

  /** Returns whether the coordinator is shutting down, and refuses new transactions. */
  boolean isDraining();
}
