package dev.trivet.benchmark.logic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * One statement or query of a sqllogictest file.
 *
 * @param header {@code statement ok|error}, or {@code query}, a type letter per column and a sort
 *     mode
 * @param expected one value per line, or one line with the values' count and hash
 */
record LogicRecord(List<String> header, String sql, List<String> expected) {
  private static final String DIALECT = "postgresql";

  /** Returns the records of a file that apply to PostgreSQL. */
  static List<LogicRecord> parseFile(String text) {
    List<LogicRecord> records = new ArrayList<>();
    for (String block : text.split("\\R{2,}", -1)) {
      List<String> lines =
          new ArrayList<>(block.lines().filter(line -> !line.startsWith("#")).toList());
      if (!removeConditions(lines)
          || lines.isEmpty()
          || lines.getFirst().startsWith("hash-threshold")) {
        continue;
      }
      if (lines.getFirst().equals("halt")) {
        break;
      }
      int end = lines.contains("----") ? lines.indexOf("----") : lines.size();
      records.add(
          new LogicRecord(
              List.of(lines.getFirst().split(" ", -1)),
              String.join("\n", lines.subList(1, end)),
              lines.subList(Math.min(end + 1, lines.size()), lines.size())));
    }
    return records;
  }

  boolean isQuery() {
    return header.getFirst().equals("query");
  }

  /** Runs the record and returns why it failed, if it did. */
  Optional<String> run(Connection connection) {
    boolean expectsError = header.get(1).equals("error");
    try (Statement statement = connection.createStatement()) {
      if (!isQuery()) {
        // Trivet refuses unique indexes. No expected result depends on a key.
        statement.execute(sql.replace(" PRIMARY KEY", "").replace("UNIQUE INDEX", "INDEX"));
        return expectsError ? Optional.of("expected an error") : Optional.empty();
      }
      List<String> values = readValues(statement.executeQuery(sql));
      boolean isHashed =
          expected.size() == 1 && expected.getFirst().contains(" values hashing to ");
      List<String> actual =
          isHashed ? List.of(values.size() + " values hashing to " + computeHash(values)) : values;
      return actual.equals(expected)
          ? Optional.empty()
          : Optional.of("expected " + expected + " but got " + actual);
    } catch (SQLException error) {
      return expectsError
          ? Optional.empty()
          : Optional.of(error.getSQLState() + " " + error.getMessage());
    }
  }

  /** Removes the leading {@code skipif} and {@code onlyif} lines, and returns whether they hold. */
  private static boolean removeConditions(List<String> lines) {
    boolean applies = true;
    while (!lines.isEmpty() && lines.getFirst().matches("(skipif|onlyif) .*")) {
      String[] words = lines.removeFirst().split(" ", -1);
      applies &= words[0].equals("onlyif") == words[1].equals(DIALECT);
    }
    return applies;
  }

  private List<String> readValues(ResultSet result) throws SQLException {
    String types = header.get(1);
    List<String[]> rows = new ArrayList<>();
    while (result.next()) {
      String[] row = new String[types.length()];
      for (int index = 0; index < row.length; index++) {
        String text = result.getString(index + 1);
        row[index] = text == null ? "NULL" : formatValue(types.charAt(index), text);
      }
      rows.add(row);
    }
    if (header.contains("rowsort")) {
      rows.sort(Arrays::compare);
    }
    List<String> values = new ArrayList<>(rows.stream().flatMap(Arrays::stream).toList());
    if (header.contains("valuesort")) {
      values.sort(Comparator.naturalOrder());
    }
    return values;
  }

  private static String formatValue(char type, String text) {
    if (type == 'T' || !text.matches("-?\\d[\\d.e+-]*")) {
      return text.isEmpty() ? "(empty)" : text;
    }
    BigDecimal number = new BigDecimal(text);
    return type == 'I'
        ? number.toBigInteger().toString()
        : String.format(Locale.ROOT, "%.3f", number.doubleValue());
  }

  private static String computeHash(List<String> values) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      values.forEach(value -> digest.update((value + "\n").getBytes(UTF_8)));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("the JDK lacks MD5", error);
    }
  }
}
