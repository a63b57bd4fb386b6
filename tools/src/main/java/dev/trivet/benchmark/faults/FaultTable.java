package dev.trivet.benchmark.faults;

import java.util.List;
import java.util.Locale;

/** The tables of a run. All have the same columns. */
enum FaultTable {
  HASHED("BY (id)"),
  LINKED("BY (next_id)"),
  SCATTERED("RANDOMLY"),
  REPLICATED("REPLICATED"),
  /** Dropped and created again by each load of it, so it holds only the newest one. */
  REPLACED("BY (id)");

  static final List<FaultTable> APPENDED = List.of(HASHED, LINKED, SCATTERED, REPLICATED);
  static final String COLUMN_NAMES = "id,load_id,next_id,amount,note";

  private final String distribution;

  FaultTable(String distribution) {
    this.distribution = distribution;
  }

  String getName() {
    return "fault_" + name().toLowerCase(Locale.ROOT);
  }

  String formatCreate() {
    return "CREATE TABLE %s (id BIGINT, load_id INT, next_id BIGINT, amount BIGINT, note TEXT) DISTRIBUTED %s"
        .formatted(getName(), distribution);
  }

  String formatDrop() {
    return "DROP TABLE IF EXISTS " + getName();
  }
}
