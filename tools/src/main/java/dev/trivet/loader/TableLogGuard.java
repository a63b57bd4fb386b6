package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.File;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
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
    boolean isLog(List<String> fileNames) {
      String regex = logFileRegex;
      return regex == null || fileNames.stream().anyMatch(file -> file.matches(regex));
    }
  }

  private final Function<Path, Optional<List<String>>> listDirectory;
  private final Set<Path> checkedDirectories = new HashSet<>();

  /** {@code listDirectory} returns the names in a directory, or nothing if there is none. */
  TableLogGuard(Function<Path, Optional<List<String>>> listDirectory) {
    this.listDirectory = listDirectory;
  }

  static TableLogGuard createForLocalFiles() {
    return new TableLogGuard(
        path ->
            Optional.of(path.toFile())
                .filter(File::isDirectory)
                .map(
                    directory ->
                        List.of(Objects.requireNonNullElse(directory.list(), new String[0]))));
  }

  /** Throws if an ancestor of {@code file} is the root of a table. */
  void checkAncestors(Path file) {
    for (Path directory = file.toAbsolutePath().normalize().getParent();
        directory != null && checkedDirectories.add(directory);
        directory = directory.getParent()) {
      for (TableFormat format : FORMATS) {
        if (listDirectory
            .apply(directory.resolve(format.logDirectory))
            .filter(format::isLog)
            .isPresent()) {
          throw new TrivetException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "%s: the file may be superseded, because it is in the %s table with the log %s; export the table, or list its current files and use --ignore-table-log"
                  .formatted(file, format.name, directory.resolve(format.logDirectory)));
        }
      }
    }
  }
}
