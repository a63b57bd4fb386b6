package dev.trivet.benchmark.faults;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rows that the table of a {@link ModelClient} must have, as amounts by id. */
record TableModel(Map<Long, Long> amounts) {
  static final TableModel EMPTY = new TableModel(Map.of());

  private static final int APPENDED_ROW_COUNT = 200;
  private static final int GROUP_COUNT = 4;
  private static final int TOP_ROW_COUNT = 5;

  /** A write. The number of the version that it creates selects its rows. */
  enum Operation {
    CREATE,
    APPEND,
    UPDATE,
    DELETE,
    TRUNCATE,
    DROP,
    UNDROP,
    BACKUP,
    RESTORE;

    String formatSql(String table, int version, String backupLiteral) {
      return switch (this) {
        case CREATE -> "CREATE TABLE " + table + " (id BIGINT, amount BIGINT) DISTRIBUTED BY (id)";
        case APPEND ->
            "INSERT INTO %s SELECT i, i %% 97 FROM generate_series(%d, %d) i"
                .formatted(table, getFirstId(version), getFirstId(version + 1) - 1);
        case UPDATE ->
            "UPDATE %s SET amount = amount + 100 WHERE id %% 3 = %d".formatted(table, version % 3);
        case DELETE -> "DELETE FROM %s WHERE id %% 5 = %d".formatted(table, version % 5);
        case TRUNCATE, DROP, UNDROP -> name() + " TABLE " + table;
        case BACKUP -> "CALL trivet.backup(" + backupLiteral + ")";
        case RESTORE -> "CALL trivet.restore(%s, 'table=%s')".formatted(backupLiteral, table);
      };
    }
  }

  /** A query with one text column, for each kind of state that the result cache keeps. */
  enum Query {
    GROUPS,
    SELF_JOIN,
    TOP_ROWS;

    /** {@code source} is a FROM item without an alias. */
    String formatSql(String source) {
      return switch (this) {
        case GROUPS ->
            "SELECT k || ':' || count(*) || ':' || sum(id * (amount + 1)) FROM (SELECT id %% %d AS k, * FROM %s a) s GROUP BY k ORDER BY k"
                .formatted(GROUP_COUNT, source);
        case SELF_JOIN ->
            "SELECT count(*) || ':' || coalesce(sum(a.amount * b.amount), 0) FROM %1$s a JOIN %1$s b ON b.id = a.id + 1"
                .formatted(source);
        case TOP_ROWS ->
            "SELECT id || ':' || amount FROM %s a ORDER BY amount DESC, id DESC LIMIT %d"
                .formatted(source, TOP_ROW_COUNT);
      };
    }
  }

  /** {@code backup} is the model at the last {@code BACKUP}. A dropped table keeps its rows. */
  TableModel applyOperation(Operation operation, int version, TableModel backup) {
    Map<Long, Long> changed = new TreeMap<>(amounts);
    switch (operation) {
      case CREATE, TRUNCATE -> changed.clear();
      case APPEND -> {
        for (long id = getFirstId(version); id < getFirstId(version + 1); id++) {
          changed.put(id, id % 97);
        }
      }
      case UPDATE ->
          changed.replaceAll((id, amount) -> id % 3 == version % 3 ? amount + 100 : amount);
      case DELETE -> changed.keySet().removeIf(id -> id % 5 == version % 5);
      case RESTORE -> {
        return backup;
      }
      case DROP, UNDROP, BACKUP -> {
        return this;
      }
    }
    return new TableModel(changed);
  }

  List<String> computeAnswer(Query query) {
    return switch (query) {
      case GROUPS -> computeGroups();
      case SELF_JOIN -> computeSelfJoin();
      case TOP_ROWS ->
          amounts.entrySet().stream()
              .sorted(
                  Map.Entry.<Long, Long>comparingByValue(Comparator.reverseOrder())
                      .thenComparing(Map.Entry.comparingByKey(Comparator.reverseOrder())))
              .limit(TOP_ROW_COUNT)
              .map(row -> row.getKey() + ":" + row.getValue())
              .toList();
    };
  }

  private List<String> computeGroups() {
    Map<Long, Long> counts = new TreeMap<>();
    Map<Long, Long> checksums = new TreeMap<>();
    amounts.forEach(
        (id, amount) -> {
          counts.merge(id % GROUP_COUNT, 1L, Long::sum);
          checksums.merge(id % GROUP_COUNT, id * (amount + 1), Long::sum);
        });
    return counts.keySet().stream()
        .map(group -> group + ":" + counts.get(group) + ":" + checksums.get(group))
        .toList();
  }

  private List<String> computeSelfJoin() {
    long pairCount = 0;
    long checksum = 0;
    for (Map.Entry<Long, Long> row : amounts.entrySet()) {
      Long nextAmount = amounts.get(row.getKey() + 1);
      if (nextAmount != null) {
        pairCount++;
        checksum += row.getValue() * nextAmount;
      }
    }
    return List.of(pairCount + ":" + checksum);
  }

  private static long getFirstId(int version) {
    return (long) version * APPENDED_ROW_COUNT;
  }
}
