package dev.trivet.benchmark;

import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds workloads, and reads their SQL files. */
public final class WorkloadFiles {
  private static final Pattern INCLUDE =
      Pattern.compile("^-- include (\\S+\\.sql)(?: s/([^/\\n]+)/([^/\\n]*)/)?$", Pattern.MULTILINE);
  private static final int MAX_INCLUDE_DEPTH = 8;

  private WorkloadFiles() {}

  /** Returns the directory with the path {@code workload}, or with that name in the package. */
  public static Path findWorkload(String workload) {
    for (Path directory :
        List.of(Path.of(workload), WorkloadDirectory.findDirectory().resolve(workload))) {
      if (Files.isRegularFile(directory.resolve("schema.sql"))) {
        return directory;
      }
    }
    throw new TrivetException(
        SqlState.UNDEFINED_FILE,
        "workload \"%s\" is not a directory with schema.sql, here or in %s"
            .formatted(workload, WorkloadDirectory.findDirectory()));
  }

  /**
   * Reads {@code file}, and expands each line {@code -- include PATH [s/REGEX/REPLACEMENT/]}. PATH
   * is relative to {@code file}.
   */
  static String readSql(Path file) {
    return readSql(file, 0);
  }

  private static String readSql(Path file, int depth) {
    if (depth > MAX_INCLUDE_DEPTH) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "includes are nested more than " + MAX_INCLUDE_DEPTH + " deep at " + file);
    }
    return INCLUDE
        .matcher(readText(file))
        .replaceAll(
            match -> {
              String sql = readSql(file.resolveSibling(match.group(1)), depth + 1);
              return Matcher.quoteReplacement(
                  match.group(2) == null ? sql : sql.replaceAll(match.group(2), match.group(3)));
            });
  }

  static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException error) {
      throw new UncheckedIOException("cannot read " + file, error);
    }
  }
}
