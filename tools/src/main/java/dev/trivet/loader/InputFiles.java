package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The files of one load. A file's content, not its name, decides its format. */
final class InputFiles {
  private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(US_ASCII);

  private final List<DataFile> files;

  private InputFiles(List<DataFile> files) {
    this.files = files;
  }

  static InputFiles open(LoadRequest request, LoadListener listener, HardwoodContext context) {
    List<Path> paths =
        request.paths().stream()
            .flatMap(path -> readFile(path, () -> listFiles(path)).stream())
            .toList();
    Set<Path> realPaths = new HashSet<>();
    for (Path path : paths) {
      if (!realPaths.add(readFile(path, path::toRealPath))) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE, path + ": the file is listed more than once");
      }
    }
    return new InputFiles(
        paths.stream()
            .<DataFile>map(
                path ->
                    readFile(path, () -> isParquet(path))
                        ? new ParquetFile(path, request.options(), listener, context)
                        : new CsvFile(path, request.options(), listener))
            .toList());
  }

  /** Runs {@code action}, and puts {@code path} before the message of any error. */
  static <T> T readFile(Path path, Callable<T> action) {
    try {
      return action.call();
    } catch (TrivetException error) {
      throw new TrivetException(error.getSqlState(), path + ": " + error.getMessage(), error);
    } catch (Exception error) {
      throw new TrivetException(
          SqlState.IO_ERROR, path + ": cannot read the file: " + error.getMessage(), error);
    }
  }

  int getFileCount() {
    return files.size();
  }

  /** Returns the columns that the first file and its partition directories suggest. */
  List<ColumnLayout> inferColumns() {
    List<ColumnLayout> stored = readFile(files.getFirst().path(), files.getFirst()::inferColumns);
    ColumnMatcher matcher = new ColumnMatcher(stored);
    Stream<ColumnLayout> partitionColumns =
        PartitionValues.inferColumns(
                files.stream().map(file -> PartitionValues.parse(file.path())).toList())
            .stream()
            .filter(column -> matcher.countMatches(List.of(column.name())) == 0);
    return Stream.concat(stored.stream(), partitionColumns).toList();
  }

  /** Returns the largest splits first, so that the threads end at about the same time. */
  List<Split> createSplits(List<ColumnLayout> columns) {
    return files.parallelStream()
        .flatMap(
            file ->
                readFile(
                    file.path(),
                    () -> PartitionValues.parse(file.path()).createSplits(file, columns))
                    .stream())
        .sorted(Comparator.comparingLong(Split::sizeBytes).reversed())
        .toList();
  }

  private static List<Path> listFiles(Path path) throws IOException {
    if (Files.isRegularFile(path)) {
      return List.of(path);
    }
    if (!Files.isDirectory(path)) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE, Files.exists(path) ? "not a regular file" : "no such file");
    }
    try (Stream<Path> entries = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> found =
          entries
              .filter(entry -> Files.isRegularFile(entry) && !isHidden(path.relativize(entry)))
              .sorted()
              .toList();
      if (found.isEmpty()) {
        throw new TrivetException(SqlState.UNDEFINED_FILE, "the directory has no data file");
      }
      return found;
    }
  }

  /** Writers such as Spark leave {@code _SUCCESS} and {@code .crc} files beside the data. */
  private static boolean isHidden(Path relativePath) {
    return StreamSupport.stream(relativePath.spliterator(), false)
        .anyMatch(name -> name.toString().matches("[._].*"));
  }

  private static boolean isParquet(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      return Arrays.equals(input.readNBytes(PARQUET_MAGIC.length), PARQUET_MAGIC);
    }
  }
}
