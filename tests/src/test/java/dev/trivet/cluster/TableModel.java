package dev.trivet.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random changes of one table, and the rows that it must then have. */
final class TableModel {
  /** Each extra column is a function of {@code id} in the rows that were inserted with it. */
  record Row(int id, int amount, List<String> filledColumns) {}

  private final String name;
  private final SplittableRandom random;
  private final List<String> extraColumns = new ArrayList<>();
  private List<Row> rows = List.of();
  private int nextId;
  private int addedColumnCount;

  TableModel(String name, SplittableRandom random) {
    this.name = name;
    this.random = random;
  }

  String getName() {
    return name;
  }

  List<Row> getRows() {
    return rows;
  }

  String createTable(String distribution) {
    return "CREATE TABLE %s (id int NOT NULL, amount int, note text) DISTRIBUTED %s"
        .formatted(name, distribution);
  }

  /** Applies a change to the model, and returns its statements. */
  String changeTable() {
    return switch (random.nextInt(20)) {
      case 0 -> {
        rows = List.of();
        yield "TRUNCATE " + name + (random.nextBoolean() ? "; " + insertRows() : "");
      }
      case 1 -> alterColumns();
      case 2, 3 -> changeTable() + "; " + changeTable();
      case 4, 5, 6, 7, 8 -> deleteRows(random.nextBoolean() ? random.nextInt(1, 9) : 997);
      case 9, 10, 11 -> updateRows(random.nextBoolean() ? random.nextInt(1, 9) : 499);
      default -> insertRows();
    };
  }

  String insertRows() {
    return insertRows(random.nextInt(6) == 0 ? 3000 : random.nextInt(1, 40));
  }

  String insertRows(int rowCount) {
    int firstId = nextId;
    nextId += rowCount;
    List<String> columns = List.copyOf(extraColumns);
    rows =
        Stream.concat(
                rows.stream(),
                IntStream.range(firstId, nextId).mapToObj(id -> new Row(id, id % 7, columns)))
            .toList();
    return "INSERT INTO %s SELECT i, i %% 7, 'note ' || i %s FROM generate_series(%d, %d) s(i)"
        .formatted(name, ", i + 1".repeat(columns.size()), firstId, nextId - 1);
  }

  String deleteRows(int divisor) {
    int remainder = random.nextInt(divisor);
    rows = rows.stream().filter(row -> row.id % divisor != remainder).toList();
    return "DELETE FROM %s WHERE id %% %d = %d".formatted(name, divisor, remainder);
  }

  /**
   * Returns a query of sums over every column of {@code source}, which has this table's columns.
   */
  String createDigestQuery(String source) {
    return "SELECT count(*), coalesce(sum(id::bigint * id %% 1000003 * (amount + 1) + length(note) %s), 0) FROM %s"
        .formatted(
            extraColumns.stream()
                .map("+ coalesce(%s, -1)"::formatted)
                .collect(Collectors.joining()),
            source);
  }

  String computeDigest(List<Row> version) {
    long sum = 0;
    for (Row row : version) {
      sum += (long) row.id * row.id % 1000003 * (row.amount + 1) + ("note " + row.id).length();
      for (String column : extraColumns) {
        sum += row.filledColumns.contains(column) ? row.id + 1 : -1;
      }
    }
    return version.size() + "|" + sum;
  }

  private String updateRows(int divisor) {
    int remainder = random.nextInt(divisor);
    rows =
        rows.stream()
            .map(
                row ->
                    row.id % divisor == remainder
                        ? new Row(row.id, row.amount + 100, row.filledColumns)
                        : row)
            .toList();
    return "UPDATE %s SET amount = amount + 100 WHERE id %% %d = %d"
        .formatted(name, divisor, remainder);
  }

  private String alterColumns() {
    if (!extraColumns.isEmpty() && random.nextInt(3) == 0) {
      return "ALTER TABLE %s DROP COLUMN %s".formatted(name, extraColumns.removeFirst());
    }
    extraColumns.add("extra_" + addedColumnCount++);
    return "ALTER TABLE %s ADD COLUMN %s bigint".formatted(name, extraColumns.getLast());
  }
}
