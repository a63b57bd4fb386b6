package dev.trivet.storage.scan;

import dev.trivet.columnar.BatchReader;
import java.util.List;

/**
 * A planned scan of some splits, whose reads and lanes may start later. Its owner calls either
 * {@link #openReaders} or {@link #discard}, once.
 */
public interface SplitScan {
  void startReads();

  /** Charges the read-ahead budget for the plan of a scan whose lanes start later. */
  void chargeRetainedBytes();

  /** Starts further reads before any lane needs them, and returns whether more remain. */
  boolean prefetchRuns();

  /**
   * Returns whether the scan's filters have become so strict that a new scan would read fewer bytes
   * than this one still waits for.
   */
  boolean isPlanStale();

  /**
   * Returns a reader for each lane. Together they emit each row once. The caller closes every
   * reader, while no thread reads it.
   *
   * @param laneFilters each lane's filters, which read no other columns than the planned ones
   */
  List<BatchReader> openReaders(List<List<ScanFilter>> laneFilters);

  /** Cancels the reads, and subtracts this scan's rows from its counters. */
  void discard();
}
