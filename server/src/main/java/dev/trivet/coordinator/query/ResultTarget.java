package dev.trivet.coordinator.query;

/** Where the workers may send a query's rows in place of the client. Its result then has none. */
public sealed interface ResultTarget permits ResultLoad, ResultExport {
  /** Discards the rows that workers have sent, because the query's result has them all. */
  void discardWrite();
}
