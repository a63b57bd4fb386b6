package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files of one load. A file's content, not its name, decides its format. */
final class InputFiles implements LoadInput {
  /** The magic number, and then nothing or binary data. A CSV header may start with it too. */
  private static final Pattern PARQUET_PREFIX =
      Pattern.compile("PAR1(\\z|.*[\\x00-\\x08\\x15])", Pattern.DOTALL);

  private static final int PREFIX_BYTES = 64;
  private static final Pattern BINARY_FILE_NAME =
      Pattern.compile("(?i)\\.(parquet|parq|pq|gz|gzip|zst|zstd)$");

  private final List<ListedFile> listedFiles;
  private final List<DataFile> files;
  private final FieldParsers parsers;
  private final LoadListener listener;

  private InputFiles(
      List<ListedFile> listedFiles,
      List<DataFile> files,
      FieldParsers parsers,
      LoadListener listener) {
    this.listedFiles = listedFiles;
    this.files = files;
    this.parsers = parsers;
    this.listener = listener;
  }

  static InputFiles open(LoadRequest request, LoadListener listener, HardwoodContext context) {
    List<ListedFile> listedFiles =
        request.paths().stream()
            .flatMap(path -> readFile(path, () -> ListedFile.listFiles(path, listener)).stream())
            .toList();
    List<Path> paths = listedFiles.stream().map(ListedFile::path).toList();
    Set<Path> realPaths = new HashSet<>();
    TableLogGuard tableLogs = TableLogGuard.createForLocalFiles();
    for (Path path : paths) {
      Path realPath = readFile(path, path::toRealPath);
      if (!request.options().ignoreTableLog()) {
        tableLogs.checkAncestors(path);
        tableLogs.checkAncestors(realPath);
      }
      if (!realPaths.add(realPath)) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE, path + ": the file is listed more than once");
      }
    }
    Set<RangeIndex> loadedIndexes = ConcurrentHashMap.newKeySet();
    FieldParsers parsers = FieldParsers.forLoad(request);
    return new InputFiles(
        listedFiles,
        paths.stream()
            .<DataFile>map(
                path ->
                    readFile(path, () -> isParquet(path))
                        ? new ParquetFile(path, parsers.forFile(), listener, context, loadedIndexes)
                        : new CsvFile(path, request.options(), parsers.forFile(), listener))
            .toList(),
        parsers,
        listener);
  }

  /** Runs {@code action}, and puts {@code path} before the message of any error. */
  static <T> T readFile(Path path, Callable<T> action) {
    return readInput(path.toString(), action);
  }

  /** Calls {@code action}, and puts {@code name} before the message of its error. */
  static <T> T readInput(String name, Callable<T> action) {
    try {
      return action.call();
    } catch (TrivetException error) {
      throw new TrivetException(error.getSqlState(), name + ": " + error.getMessage(), error);
    } catch (AccessDeniedException error) {
      throw new TrivetException(SqlState.IO_ERROR, name + ": permission denied", error);
    } catch (EOFException error) {
      // GZIPInputStream gives no message if a header or trailer is incomplete.
      String detail = Objects.requireNonNullElse(error.getMessage(), "it is truncated");
      throw new TrivetException(
          SqlState.IO_ERROR, name + ": cannot read the file: " + detail, error);
    } catch (Exception error) {
      String cause = error.getCause() == null ? "" : " (" + error.getCause() + ")";
      throw new TrivetException(
          SqlState.IO_ERROR, name + ": cannot read the file: " + error.getMessage() + cause, error);
    }
  }

  @Override
  public int getFileCount() {
    return files.size();
  }

  /**
   * Runs {@code reading}, and throws if a file has changed since it was listed: its splits may then
   * be of two versions. That error replaces one of {@code reading}, which it has probably caused.
   */
  @Override
  public <T> T readUnchanged(Supplier<T> reading) {
    try {
      return reading.get();
    } finally {
      checkUnchanged();
    }
  }

  private void checkUnchanged() {
    for (ListedFile file : listedFiles) {
      if (readFile(file.path(), file::hasChanged)) {
        throw new TrivetException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            file.path()
                + ": the file was modified, replaced or removed during the load; no row was stored");
      }
    }
  }

  /** Throws if the values of a column, which have all been parsed, have two readings. */
  @Override
  public void checkUnambiguous() {
    parsers.guard().checkColumns();
  }

  /** Returns the columns of the first file and its directories, with types that fit all files. */
  @Override
  public List<ColumnLayout> inferColumns() {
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
    // Inference has matched every name in the other files with one in the first.
    boolean isRepeated = files.size() > 1 && !parsers.options().skipUnknownColumns();
    readFile(first.path(), () -> first.confirmColumnNames(isRepeated))
        .ifPresent(listener::reportNotice);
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

  /**
   * Returns the largest splits first, so that the threads end at about the same time.
   *
   * @param defaultIndexes the columns that a file may lack because they have a default
   */
  @Override
  public List<Split> createSplits(List<ColumnLayout> columns, Set<Integer> defaultIndexes) {
    if (!parsers.options().skipUnknownColumns()) {
      PartitionValues.checkColumnsExist(listedFiles, columns, listener);
    }
    return files.parallelStream()
        .flatMap(
            file ->
                readFile(
                    file.path(),
                    () ->
                        PartitionValues.parse(file.path(), file.parsers())
                            .createSplits(file, columns, defaultIndexes))
                    .stream())
        .sorted(Comparator.comparingLong(Split::sizeBytes).reversed())
        .toList();
  }

  private static boolean isParquet(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      String prefix = new String(input.readNBytes(PREFIX_BYTES), US_ASCII);
      if (prefix.length() < "PAR1".length() && BINARY_FILE_NAME.matcher(path.toString()).find()) {
        throw new TrivetException(
            SqlState.DATA_CORRUPTED,
            "the file has %d bytes, too few for the format that its name gives"
                .formatted(prefix.length()));
      }
      return PARQUET_PREFIX.matcher(prefix).lookingAt();
    }
  }
}
