package dev.trivet.loader;

import dev.hardwood.metadata.FileMetaData;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the files of a table format, in which only a log says which files are current. */
final class TableLogGuard {
  private static final List<TableFormat> FORMATS =
      List.of(
          new TableFormat(
              "Delta Lake",
              "_delta_log",
              null,
              List.of("00000000000000000000.json", "_last_checkpoint")),
          new TableFormat("Hudi", ".hoodie", null, List.of("hoodie.properties")),
          new TableFormat("Spark streaming", "_spark_metadata", null, List.of()),
          new TableFormat("Paimon", "manifest", "manifest-list-.*", List.of()),
          new TableFormat(
              "Iceberg",
              "metadata",
              "(v\\d+|\\d+-[-\\p{XDigit}]{36})(\\.gz)?\\.metadata\\.json(\\.gz)?",
              List.of("version-hint.text", "v1.metadata.json")));

  private static final String REMEDY =
      "export the table, or list its current files and use --ignore-table-log";

  /** The writers of all these formats make their files' names unique with one. */
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}");

  private static final Pattern ICEBERG_FILE_NAME = Pattern.compile("\\d{5}-\\d+-" + UUID);

  /**
   * A format whose {@code logDirectory} has a common name needs a file of {@code logFileRegex}, or
   * one of {@code fixedLogNames}.
   */
  private record TableFormat(
      String name, String logDirectory, @Nullable String logFileRegex, List<String> fixedLogNames) {
    boolean isLog(List<String> fileNames) {
      String regex = logFileRegex;
      return regex == null
          || fileNames.stream()
              .anyMatch(file -> file.matches(regex) || fixedLogNames.contains(file));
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
              "%s: the file may be superseded, because it is in the %s table with the log %s; %s"
                  .formatted(file, format.name, directory.resolve(format.logDirectory), REMEDY));
        }
      }
    }
  }

  /** Returns the directories that could be the log of a table with {@code file}, nearest first. */
  static Stream<Path> listLogDirectories(Path file) {
    return Stream.iterate(
            file.toAbsolutePath().normalize().getParent(), Objects::nonNull, Path::getParent)
        .flatMap(root -> FORMATS.stream().map(format -> root.resolve(format.logDirectory)));
  }

  /** Returns the names that are the same in all logs of the format of {@code logDirectory}. */
  static List<String> listFixedLogNames(Path logDirectory) {
    return FORMATS.stream()
        .filter(format -> logDirectory.endsWith(format.logDirectory))
        .flatMap(format -> format.fixedLogNames.stream())
        .toList();
  }

  /** Throws if {@code file} may be that of a table whose log is {@code deniedDirectory}. */
  static void checkUnlistedAncestor(Path file, Path deniedDirectory) {
    if (UUID.matcher(String.valueOf(file.getFileName())).find()) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "%s: the file may be superseded, because its name is like those in an Iceberg or Delta Lake table, and the listing of a possible log %s is denied; allow that listing, or use --ignore-table-log"
              .formatted(file, deniedDirectory));
    }
  }

  /**
   * Throws for a data file of Iceberg, which may be outside its table's root. Iceberg's Java writer
   * stores the table's schema. PyIceberg stores only field ids, which other writers may do too.
   */
  static void checkFooter(Path file, FileMetaData footer) {
    if (footer.keyValueMetadata().containsKey("iceberg.schema")
        || (ICEBERG_FILE_NAME.matcher(String.valueOf(file.getFileName())).lookingAt()
            && footer.schema().stream().skip(1).allMatch(field -> field.fieldId() != null))) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the file may be superseded, because it was written for an Iceberg table; " + REMEDY);
    }
  }
}
