package dev.trivet.storage.scan;

import java.util.concurrent.atomic.AtomicLong;

/**
 * How far one or more scans have come, in stored rows. Any thread may read the counters.
 *
 * @param plannedRowCount the rows of the pages that were tested against the filters
 * @param selectedRowCount the rows of those pages that may match
 * @param readRowCount the rows of the pages that were read
 */
public record ScanCounters(
    AtomicLong plannedRowCount, AtomicLong selectedRowCount, AtomicLong readRowCount) {
  public ScanCounters() {
    this(new AtomicLong(), new AtomicLong(), new AtomicLong());
  }
}
