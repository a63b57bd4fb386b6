package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * An input file, with the attributes that it had before the load first opened it.
 *
 * @param argument the path that the user gave: the file itself, or a directory above it
 */
record ListedFile(Path path, Path argument, Map<String, Object> attributes) {
  /** A writer can restore the modification time, but not the status change time. */
  private static final String VERSION_ATTRIBUTES = "unix:fileKey,size,lastModifiedTime,ctime";

  /** Returns the files that {@code argument} stands for. None that is unreadable is left out. */
  static List<ListedFile> listFiles(Path argument) throws IOException {
    if (!Files.isDirectory(argument)) {
      return List.of(readAttributes(argument, argument));
    }
    try (Stream<Path> entries = Files.walk(argument, FileVisitOption.FOLLOW_LINKS)) {
      List<ListedFile> files =
          entries
              .map(ListedFile::rejectTableLog)
              .filter(entry -> !Files.isDirectory(entry) && !isHidden(argument.relativize(entry)))
              .sorted()
              .map(
                  entry ->
                      InputFiles.readFile(
                          argument.relativize(entry), () -> readAttributes(entry, argument)))
              .toList();
      if (files.isEmpty()) {
        throw new TrivetException(SqlState.UNDEFINED_FILE, "the directory has no data file");
      }
      return files;
    }
  }

  boolean hasChanged() throws IOException {
    try {
      return !attributes.equals(Files.readAttributes(path, VERSION_ATTRIBUTES));
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  private static ListedFile readAttributes(Path path, Path argument) throws IOException {
    if (Files.notExists(path)) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          Files.isSymbolicLink(path)
              ? "the symbolic link's target does not exist"
              : "no such file");
    }
    Map<String, Object> attributes = Map.copyOf(Files.readAttributes(path, VERSION_ATTRIBUTES));
    if (!Files.isRegularFile(path)) {
      throw new TrivetException(SqlState.UNDEFINED_FILE, "not a regular file");
    }
    return new ListedFile(path, argument, attributes);
  }

  /** Returns {@code entry} unless it is the log of a Delta Lake or Hudi table. */
  private static Path rejectTableLog(Path entry) {
    if (entry.endsWith("_delta_log") || entry.endsWith(".hoodie")) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          entry
              + " is a table's log, so the files beside it may be superseded; export the table, or list its current files");
    }
    return entry;
  }

  /** Writers such as Spark leave {@code _SUCCESS} and {@code .crc} files beside the data. */
  private static boolean isHidden(Path relativePath) {
    return StreamSupport.stream(relativePath.spliterator(), false)
        .anyMatch(name -> name.toString().matches("[._].*"));
  }
}
