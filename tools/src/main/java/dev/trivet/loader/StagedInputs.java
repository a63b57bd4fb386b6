package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.external.StoreLocation;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Temporary copies of standard input and of S3 objects. A load reads its files several times and at
 * any offset, and it begins only when all copies are complete. Messages name the originals.
 */
public final class StagedInputs implements AutoCloseable {
  private static final String STANDARD_INPUT_ARGUMENT = "-";
  private static final String STANDARD_INPUT_NAME = "standard input";
  private static final String S3_DIRECTORY = "s3";

  private final Path directory;
  private final LoadListener listener;
  private final Thread shutdownHook;

  private StagedInputs(LoadListener originalListener) throws IOException {
    directory = Files.createTempDirectory("trivet-load-").toAbsolutePath().normalize();
    shutdownHook = new Thread(() -> deleteTree(directory.toFile()));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    listener =
        new LoadListener() {
          @Override
          public void reportTotal(long totalBytes) {
            originalListener.reportTotal(totalBytes);
          }

          @Override
          public void reportProgress(long sizeBytes) {
            originalListener.reportProgress(sizeBytes);
          }

          @Override
          public void reportNotice(String message) {
            originalListener.reportNotice(restoreNames(message));
          }
        };
  }

  /**
   * Performs {@code request} on {@code arguments} in place of its paths.
   *
   * @param arguments local paths, {@code s3://} URLs, and {@code -} for {@code standardInput}
   */
  public static LoadResult loadArguments(
      LoadRequest request,
      List<String> arguments,
      InputStream standardInput,
      Map<String, String> s3Options,
      LoadListener listener) {
    if (Collections.frequency(arguments, STANDARD_INPUT_ARGUMENT) > 1) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "standard input is listed more than once");
    }
    if (arguments.stream()
        .noneMatch(
            argument ->
                argument.equals(STANDARD_INPUT_ARGUMENT)
                    || argument.startsWith(StoreLocation.S3_SCHEME))) {
      return FileLoader.load(
          request.withPaths(arguments.stream().map(Path::of).toList()), listener);
    }
    try (PipeProducers producers = new PipeProducers();
        StagedInputs inputs = new StagedInputs(listener)) {
      if (arguments.contains(STANDARD_INPUT_ARGUMENT) && standardInput.equals(System.in)) {
        producers.watchPipeline();
      }
      FileLoader.checkTarget(request);
      try {
        List<Path> paths =
            inputs.stageArguments(arguments, standardInput, s3Options, request.options());
        producers.checkExitStatuses();
        return FileLoader.load(request.withPaths(paths), inputs.listener);
      } catch (TrivetException error) {
        throw new TrivetException(
            error.getSqlState(), inputs.restoreNames(error.getMessage()), error);
      }
    } catch (IOException error) {
      throw new UncheckedIOException(
          "cannot copy the input to java.io.tmpdir = " + System.getProperty("java.io.tmpdir"),
          error);
    }
  }

  @Override
  public void close() {
    deleteTree(directory.toFile());
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private List<Path> stageArguments(
      List<String> arguments,
      InputStream standardInput,
      Map<String, String> s3Options,
      FileOptions options)
      throws IOException {
    S3Download download =
        new S3Download(
            directory.resolve(S3_DIRECTORY), s3Options, !options.ignoreTableLog(), listener);
    List<Path> paths = new ArrayList<>();
    for (String argument : arguments) {
      if (argument.equals(STANDARD_INPUT_ARGUMENT)) {
        paths.add(directory.resolve(STANDARD_INPUT_NAME));
        // A producer that fails at once would otherwise commit a load without rows, and its label.
        if (Files.copy(standardInput, paths.getLast()) == 0 && !options.allowEmpty()) {
          throw new TrivetException(
              SqlState.BAD_COPY_FILE_FORMAT, "standard input is empty; --allow-empty permits that");
        }
      } else {
        paths.add(
            argument.startsWith(StoreLocation.S3_SCHEME)
                ? download.addArgument(argument)
                : Path.of(argument));
      }
    }
    download.downloadFiles();
    return paths;
  }

  private String restoreNames(String message) {
    return message
        .replace(directory.resolve(S3_DIRECTORY) + "/", StoreLocation.S3_SCHEME)
        .replace(directory + "/", "");
  }

  /** Ignores failures, which must not hide the outcome of the load. */
  private static void deleteTree(File file) {
    Stream.of(Objects.requireNonNullElse(file.listFiles(), new File[0]))
        .forEach(StagedInputs::deleteTree);
    boolean _ = file.delete();
  }
}
