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

/**
 * An input file, with the attributes that it had before the load first opened it.
 *
 * @param argument the path that the user gave: the file itself, or a directory above it
 */
record ListedFile(Path path, Path argument, Map<String, Object> attributes) {
  /** A writer can restore the modification time, but not the status change time. */
  private static final String VERSION_ATTRIBUTES = "unix:fileKey,size,lastModifiedTime,ctime";

  /** Returns the files that {@code argument} stands for. None that is unreadable is left out. */
  static List<ListedFile> listFiles(Path argument, LoadListener listener) throws IOException {
    if (!Files.isDirectory(argument)) {
      ListedFile file = readAttributes(argument, argument);
      if (FileNames.isBackupOrTemporary(argument.getFileName())) {
        listener.reportNotice(
            argument + ": named like a backup or temporary file, but loaded as an argument");
      }
      return List.of(file);
    }
    return FileNames.selectDataFiles(argument, listAllFiles(argument), listener).stream()
        .map(
            file ->
                InputFiles.readFile(file, () -> readAttributes(argument.resolve(file), argument)))
        .toList();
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

  /** Returns paths that are relative to {@code directory}. */
  private static List<Path> listAllFiles(Path directory) throws IOException {
    try (Stream<Path> entries = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      return entries.filter(entry -> !Files.isDirectory(entry)).map(directory::relativize).toList();
    }
  }
}
