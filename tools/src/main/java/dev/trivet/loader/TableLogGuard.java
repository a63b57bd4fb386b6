package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the files of a table format, in which only a log says which files are current. */
final class TableLogGuard {
  private static final List<TableFormat> FORMATS =
      List.of(
          new TableFormat("Delta Lake", "_delta_log", null),
          new TableFormat("Hudi", ".hoodie", null),
          new TableFormat("Spark streaming", "_spark_metadata", null),
          new TableFormat("Paimon", "manifest", "manifest-list-.*"),
          new TableFormat(
              "Iceberg",
              "metadata",
              "(v\\d+|\\d+-[-\\p{XDigit}]{36})(\\.gz)?\\.metadata\\.json(\\.gz)?"));

  /** A format whose {@code logDirectory} has a common name needs a file of {@code logFileRegex}. */
  private record TableFormat(String name, String logDirectory, @Nullable String logFileRegex) {
    boolean isTableRoot(Path directory) {
      Path log = directory.resolve(logDirectory);
      String regex = logFileRegex;
      if (regex == null) {
        return log.toFile().isDirectory();
      }
      String[] fileNames = log.toFile().list();
      return fileNames != null && Stream.of(fileNames).anyMatch(file -> file.matches(regex));
    }
  }

  private final Set<Path> checkedDirectories = new HashSet<>();

  /** Throws if an ancestor of {@code file} is the root of a table. */
  void checkAncestors(Path file) {
    for (Path directory = file.toAbsolutePath().normalize().getParent();
        directory != null && checkedDirectories.add(directory);
        directory = directory.getParent()) {
      for (TableFormat format : FORMATS) {
        if (format.isTableRoot(directory)) {
          throw new TrivetException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "%s: the file may be superseded, because it is in the %s table with the log %s; export the table, or list its current files and use --ignore-table-log"
                  .formatted(file, format.name, directory.resolve(format.logDirectory)));
        }
      }
    }
  }
}
