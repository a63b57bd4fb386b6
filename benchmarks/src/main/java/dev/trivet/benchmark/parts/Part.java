package dev.trivet.benchmark.parts;

import java.io.IOException;

/**
 * One unit of the queue: a load of generated rows, or of one of the oracle's partial results.
 *
 * @param rowCount about how many rows it loads or scans
 */
record Part(String name, long rowCount, Action action) {
  static final String LABEL_PREFIX = "benchmark-part-";

  interface Action {
    /** Commits one load with {@code label}. Returns false if another machine has done so first. */
    boolean commitLoad(String label, int threadCount) throws IOException;
  }

  String getLabel() {
    return LABEL_PREFIX + name;
  }
}
