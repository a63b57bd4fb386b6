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
  REPLACED("BY (id)"),
  /** A client keeps moving its rows to the archive table. Queries read the union of both. */
  TRUNCATED("BY (id)");

  static final List<FaultTable> APPENDED =
      List.of(HASHED, LINKED, SCATTERED, REPLICATED, TRUNCATED);
  static final String ARCHIVE_NAME = "fault_archive";
  static final String COLUMN_NAMES = "id,load_id,next_id,amount,note";

  private final String distribution;

  FaultTable(String distribution) {
    this.distribution = distribution;
  }

  String getName() {
    return "fault_" + name().toLowerCase(Locale.ROOT);
  }

  /** Returns the FROM item that has the rows of all loads of this table. */
  String formatSource() {
    return this == TRUNCATED
        ? "(SELECT * FROM %s UNION ALL SELECT * FROM %s)".formatted(getName(), ARCHIVE_NAME)
        : getName();
  }

  String formatCreate() {
    return formatStatements(
        "CREATE TABLE ",
        " (id BIGINT, load_id INT, next_id BIGINT, amount BIGINT, note TEXT) DISTRIBUTED "
            + distribution);
  }

  String formatDrop() {
    return formatStatements("DROP TABLE IF EXISTS ", "");
  }

  private String formatStatements(String prefix, String suffix) {
    String statement = prefix + getName() + suffix;
    return this == TRUNCATED ? statement + "; " + prefix + ARCHIVE_NAME + suffix : statement;
  }
}
