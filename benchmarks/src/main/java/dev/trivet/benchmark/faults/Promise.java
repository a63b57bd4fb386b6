package dev.trivet.benchmark.faults;

/** What docs/guarantees.md promises, in the terms in which a history can contradict it. */
public enum Promise {
  /** Each load in an answer has exactly its rows: none lost, changed or repeated. */
  EXACT_ROWS,
  /** All tables of a query show the same loads, and a load implies those committed before it. */
  ONE_SNAPSHOT,
  /** A load or row change that was acknowledged or seen is visible to every later query. */
  DURABILITY,
  /** No query sees a load before its commit was requested, or one that failed. */
  NO_UNCOMMITTED_READ,
  /** Statements succeed while at most one worker is impaired and their coordinator has a quorum. */
  AVAILABILITY,
  /** Without both replicas, the error comes within 5 s and names the table and a node. */
  EXPLICIT_ERROR,
  /** No query or ledger write outlives its timeout by more than 2 s. */
  TIMEOUT,
  /** A coordinator without a quorum answers no query and acknowledges no load. */
  QUORUM,
  /** After a fault, all nodes become ready and each section has exactly two copies. */
  RECOVERY,
  /** Files of another cluster or history are reported, and stay until an operator releases them. */
  FOREIGN_FILES,
  /** A query that is repeated on one connection, with no change between, is a cache hit. */
  RESULT_CACHE,
  /** AS OF and UNDROP give the rows of their time, for the whole retention. */
  UNDO,
  /** A restored table has the rows of the backup's snapshot. */
  RESTORE,
  /** No fault excuses SQLSTATE XX000. */
  NO_INTERNAL_ERROR,
  /** No query state, memory, file, thread or socket remains. */
  NO_LEAK
}
