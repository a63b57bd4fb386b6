package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The files of one load. A file's content, not its name, decides its format. */
final class InputFiles {
  private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(US_ASCII);

  private final List<DataFile> files;
  private final FieldParsers parsers;

  private InputFiles(List<DataFile> files, FieldParsers parsers) {
    this.files = files;
    this.parsers = parsers;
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
    FieldParsers parsers = FieldParsers.forLoad(request);
    return new InputFiles(
        paths.stream()
            .<DataFile>map(
                path ->
                    readFile(path, () -> isParquet(path))
                        ? new ParquetFile(path, parsers, listener, context)
                        : new CsvFile(path, request.options(), parsers, listener))
            .toList(),
        parsers);
  }

  /** Runs {@code action}, and puts {@code path} before the message of any error. */
  static <T> T readFile(Path path, Callable<T> action) {
    try {
      return action.call();
    } catch (TrivetException error) {
      throw new TrivetException(error.getSqlState(), path + ": " + error.getMessage(), error);
    } catch (Exception error) {
      String cause = error.getCause() == null ? "" : " (" + error.getCause() + ")";
      throw new TrivetException(
          SqlState.IO_ERROR, path + ": cannot read the file: " + error.getMessage() + cause, error);
    }
  }

  int getFileCount() {
    return files.size();
  }

  /** Returns the columns of the first file and its directories, with types that fit all files. */
  List<ColumnLayout> inferColumns() {
    DataFile first = files.getFirst();
    List<String> fieldNames = readFile(first.path(), first::readColumnNames);
    List<ColumnLayout> untyped =
        Stream.concat(
                IntStream.range(0, fieldNames.size())
                    .mapToObj(field -> ColumnMatcher.getFieldName(fieldNames, field)),
                PartitionValues.parse(first.path(), parsers).valuesByName().keySet().stream())
            .map(ColumnMatcher::normalizeName)
            .distinct()
            .map(name -> new ColumnLayout(name, DataType.TEXT, false))
            .toList();
    Map<String, TypeInference> inferences =
        files.parallelStream()
            .map(
                file ->
                    readFile(
                        file.path(),
                        () ->
                            PartitionValues.parse(file.path(), parsers).inferTypes(file, untyped)))
            .flatMap(inferencesOfFile -> inferencesOfFile.entrySet().stream())
            .collect(
                Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, TypeInference::addAll));
    List<ColumnLayout> columns = new ArrayList<>();
    for (int index = 0; index < untyped.size(); index++) {
      String name = untyped.get(index).name();
      TypeInference inference = inferences.getOrDefault(name, new TypeInference(parsers));
      boolean isUnnamed = index < fieldNames.size() && fieldNames.get(index).isBlank();
      if (!isUnnamed || inference.hasValues()) {
        columns.add(new ColumnLayout(name, inference.getType(), false));
      }
    }
    return columns;
  }

  /** Returns the largest splits first, so that the threads end at about the same time. */
  List<Split> createSplits(List<ColumnLayout> columns) {
    return files.parallelStream()
        .flatMap(
            file ->
                readFile(
                    file.path(),
                    () -> PartitionValues.parse(file.path(), parsers).createSplits(file, columns))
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
