package dev.trivet.sqltest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.postgresql.util.PSQLException;

/**
 * A file of statements, each ending with a semicolon at the end of a line and followed by its
 * expected output: lines that start with {@code -->} and hold the rows, or the error. Rows are
 * sorted unless the statement has an outermost ORDER BY.
 */
record SqlFile(Path path, List<Entry> entries) {
  private static final Path DIRECTORY = Path.of("src", "test", "sql");
  private static final String OUTPUT_PREFIX = "--> ";

  /** {@code text} is a statement with the comments and blank lines before it. */
  record Entry(String text, List<String> expected) {
    String getSql() {
      return text.replaceAll("(?m)^--.*\n", "").strip();
    }

    /** Returns whether the statement changes nothing, so that it can run under each plan shape. */
    boolean isQuery() {
      return getSql().matches("(?s)(SELECT|WITH|VALUES|TABLE|\\().*");
    }
  }

  static List<SqlFile> readAll() throws IOException {
    List<SqlFile> files = new ArrayList<>();
    try (Stream<Path> paths = Files.list(DIRECTORY)) {
      for (Path path : paths.sorted().toList()) {
        files.add(read(path));
      }
    }
    return files;
  }

  /** Runs {@code sql} and returns its output in the file's format. */
  static List<String> execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return List.of();
      }
      List<String> rows = readRows(statement.getResultSet());
      return hasOutermostOrder(sql) ? rows : rows.stream().sorted().toList();
    } catch (PSQLException error) {
      if (error.getServerErrorMessage() == null) {
        throw error;
      }
      return List.of(
          "ERROR " + error.getSQLState() + ": " + error.getServerErrorMessage().getMessage());
    }
  }

  void write() throws IOException {
    StringBuilder text = new StringBuilder();
    for (Entry entry : entries) {
      text.append(entry.text());
      entry.expected().forEach(line -> text.append(OUTPUT_PREFIX).append(line).append('\n'));
    }
    Files.writeString(path, text);
  }

  @Override
  public String toString() {
    return path.getFileName().toString();
  }

  private static SqlFile read(Path path) throws IOException {
    List<Entry> entries = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (String line : Files.readAllLines(path)) {
      if (line.startsWith(OUTPUT_PREFIX)) {
        entries.getLast().expected().add(line.substring(OUTPUT_PREFIX.length()));
        continue;
      }
      text.append(line).append('\n');
      if (line.endsWith(";") && !line.startsWith("--")) {
        entries.add(new Entry(text.toString(), new ArrayList<>()));
        text.setLength(0);
      }
    }
    return new SqlFile(path, entries);
  }

  private static List<String> readRows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        row.add(Objects.requireNonNullElse(result.getString(column), "NULL"));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  private static boolean hasOutermostOrder(String sql) {
    String outer = sql.replaceAll("\\([^()]*\\)", "");
    return outer.equals(sql) ? sql.contains("ORDER BY") : hasOutermostOrder(outer);
  }
}
