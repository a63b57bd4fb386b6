package dev.trivet.benchmark.differential;

import java.time.LocalDate;
import java.util.List;

/** The families of column types. Within one, any two values can be compared. */
enum ValueType {
  INTEGER("integer", "bigint", "smallint"),
  /** Integers that fill a long, and so take no part in arithmetic. */
  LARGE("bigint", "decimal(24,0)"),
  DECIMAL("decimal(9,2)", "decimal(20,4)", "decimal(12,3)", "numeric"),
  /** Multiples of 1/4, whose sums do not depend on their order. */
  FLOAT("double precision", "real"),
  TEXT("text", "varchar", "varchar(30)"),
  DATE("date"),
  TIMESTAMP("timestamp"),
  BOOLEAN("boolean");

  private static final List<String> WORDS =
      List.of("a", "b", "", "ab", "Ab", "a b", "b%", "abc", "ü", "a rather long string");
  private static final List<Long> LARGE_VALUES =
      List.of(0L, Long.MAX_VALUE, -Long.MAX_VALUE, 1L << 32, -1L, 1L << 62);
  private static final LocalDate FIRST_DATE = LocalDate.of(2023, 12, 30);

  private final String typeNames;

  ValueType(String... typeNames) {
    this.typeNames = String.join(";", typeNames);
  }

  List<String> getTypeNames() {
    return List.of(typeNames.split(";", -1));
  }

  boolean isSmallNumber() {
    return this == INTEGER || this == DECIMAL || this == FLOAT;
  }

  /** Returns the literal of the {@code index}th value. Numbers of different families overlap. */
  String createLiteral(int index) {
    int number = index % 5 == 4 ? -index / 4 : index;
    return switch (this) {
      case INTEGER -> "(" + number + ")";
      case LARGE ->
          "("
              + (index < LARGE_VALUES.size() ? LARGE_VALUES.get(index) : index * 1_000_000_007L)
              + ")";
      case DECIMAL -> "(" + number + (index % 3 == 2 ? ".25)" : ".0)");
      case FLOAT ->
          "CAST('"
              + (index == 5 ? "-0" : number + (index % 3 == 2 ? ".25" : ""))
              + "' AS double precision)";
      case TEXT ->
          "'" + WORDS.get(index % WORDS.size()) + (index < WORDS.size() ? "" : index) + "'";
      case DATE -> "DATE '" + FIRST_DATE.plusDays(number * 11L) + "'";
      case TIMESTAMP ->
          "TIMESTAMP '"
              + FIRST_DATE.plusDays(number * 11L)
              + (index % 2 == 0 ? " 00:00:00'" : " 13:45:10.5'");
      case BOOLEAN -> index % 2 == 0 ? "TRUE" : "FALSE";
    };
  }

  Sql createNull() {
    return Sql.of("CAST(NULL AS " + getTypeNames().getFirst() + ")");
  }
}
