package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.external.S3Object;
import dev.trivet.io.external.S3Reader;
import dev.trivet.io.external.StoreLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Copies the objects that {@code s3://} arguments stand for to files with the same paths. */
final class S3Download {
  private static final int RANGE_BYTES = 8 << 20;
  private static final int CONNECTION_COUNT = 16;

  private record PendingFile(S3Reader reader, S3Object object, Path path) {}

  private final Path root;
  private final Map<String, String> s3Options;
  private final boolean checksTableLogs;
  private final LoadListener listener;
  private final Map<Path, PendingFile> files = new TreeMap<>();

  /** Each possible log directory above the arguments is listed once. Empty if that was denied. */
  private final Map<Path, Optional<List<String>>> ancestorListings = new HashMap<>();

  /** An object is copied to {@code root/bucket/key}. */
  S3Download(
      Path root, Map<String, String> s3Options, boolean checksTableLogs, LoadListener listener) {
    this.root = root;
    this.s3Options = s3Options;
    this.checksTableLogs = checksTableLogs;
    this.listener = listener;
  }

  /** Lists an object or a prefix, and returns the file or directory that will have its copy. */
  Path addArgument(String url) {
    String[] parts = url.substring(StoreLocation.S3_SCHEME.length()).split("/", 2);
    S3Reader reader =
        new S3Reader(new StoreLocation(StoreLocation.S3_SCHEME + parts[0], s3Options));
    Path bucket = resolveKey(root, parts[0]);
    String key = parts.length == 1 ? "" : parts[1];
    String prefix = key.isEmpty() || key.endsWith("/") ? key : key + "/";
    Path argument =
        key.isEmpty() ? bucket : resolveKey(bucket, prefix.substring(0, prefix.length() - 1));
    Optional<S3Object> single = key.equals(prefix) ? Optional.empty() : findObject(reader, key);
    // Some stores and writers have an empty object for each directory.
    NavigableMap<String, S3Object> listed = new TreeMap<>();
    if (single.isEmpty() || single.get().sizeBytes() == 0) {
      reader.listObjects(prefix).forEach(object -> listed.put(object.name(), object));
    }
    List<S3Object> objects =
        listed.isEmpty()
            ? List.of(
                single.orElseThrow(
                    () ->
                        new TrivetException(
                            SqlState.UNDEFINED_FILE, url + ": no such object or prefix")))
            : selectDataObjects(listed, bucket, argument);
    TableLogGuard tableLogs =
        new TableLogGuard(
            directory ->
                Optional.of(directory)
                    .filter(path -> path.startsWith(bucket) && !path.equals(bucket))
                    .map(
                        path ->
                            path.startsWith(argument)
                                ? findNames(listed, bucket.relativize(path) + "/")
                                : ancestorListings
                                    .computeIfAbsent(
                                        path, _ -> listLogNames(reader, bucket.relativize(path)))
                                    .orElse(List.of()))
                    .filter(names -> !names.isEmpty()));
    for (S3Object object : objects) {
      Path path = resolveKey(bucket, object.name());
      if (checksTableLogs) {
        tableLogs.checkAncestors(path);
        findDeniedLog(path).ifPresent(log -> TableLogGuard.checkUnlistedAncestor(path, log));
      }
      files.put(path, new PendingFile(reader, object, path));
    }
    return argument;
  }

  /** Returns once every byte of the listed version of each object is in its file. */
  void downloadFiles() throws IOException {
    if (files.isEmpty()) {
      return;
    }
    long totalBytes = files.values().stream().mapToLong(file -> file.object.sizeBytes()).sum();
    long freeBytes = Files.getFileStore(Files.createDirectories(root)).getUsableSpace();
    if (totalBytes > freeBytes) {
      throw new TrivetException(
          SqlState.DISK_FULL,
          "the objects have %,d bytes, and java.io.tmpdir = %s has %,d free; set -Djava.io.tmpdir in TRIVET_JAVA_OPTIONS, or load fewer objects at once"
              .formatted(totalBytes, System.getProperty("java.io.tmpdir"), freeBytes));
    }
    listener.reportNotice(
        "downloading %,d objects with %,.1f MB".formatted(files.size(), totalBytes / 1e6));
    listener.reportTotal(totalBytes);
    try (ExecutorService threads = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
      try {
        List<CompletableFuture<Void>> copies = new ArrayList<>();
        for (PendingFile file : files.values()) {
          Files.createDirectories(Objects.requireNonNull(file.path.getParent()));
          Files.createFile(file.path);
          for (long offset = 0; offset < file.object.sizeBytes(); offset += RANGE_BYTES) {
            long rangeOffset = offset;
            copies.add(CompletableFuture.runAsync(() -> copyRange(file, rangeOffset), threads));
          }
        }
        var _ = Futures.awaitAll(copies);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private List<S3Object> selectDataObjects(
      Map<String, S3Object> listed, Path bucket, Path argument) {
    Map<Path, S3Object> objects = new HashMap<>();
    listed.forEach(
        (key, object) -> objects.put(argument.relativize(resolveKey(bucket, key)), object));
    return InputFiles.readFile(
            argument,
            () -> FileNames.selectDataFiles(argument, List.copyOf(objects.keySet()), listener))
        .stream()
        .map(objects::get)
        .toList();
  }

  private Optional<Path> findDeniedLog(Path file) {
    return TableLogGuard.listLogDirectories(file)
        .filter(log -> ancestorListings.containsKey(log) && ancestorListings.get(log).isEmpty())
        .findFirst();
  }

  private void copyRange(PendingFile file, long offset) {
    int length = (int) Math.min(RANGE_BYTES, file.object.sizeBytes() - offset);
    ByteBuffer content = ByteBuffer.wrap(file.reader.readRange(file.object, offset, length));
    try (FileChannel channel = FileChannel.open(file.path, StandardOpenOption.WRITE)) {
      while (content.hasRemaining()) {
        var _ = channel.write(content, offset + content.position());
      }
    } catch (IOException error) {
      throw new TrivetException(
          SqlState.IO_ERROR,
          "%s: cannot write its temporary copy: %s".formatted(file.path, error),
          error);
    }
    listener.reportProgress(length);
  }

  /**
   * A policy may allow only the keys below {@code key/}, and then hides whether {@code key} exists.
   */
  private static Optional<S3Object> findObject(S3Reader reader, String key) {
    try {
      return reader.findObject(key);
    } catch (TrivetException error) {
      if (S3Reader.isAccessDenied(error)
          && !listNames(reader, key + "/").orElse(List.of()).isEmpty()) {
        return Optional.empty();
      }
      throw error;
    }
  }

  private static List<String> findNames(NavigableMap<String, S3Object> listed, String prefix) {
    return listed.tailMap(prefix).keySet().stream()
        .takeWhile(key -> key.startsWith(prefix))
        .map(key -> key.substring(prefix.length()))
        .toList();
  }

  /** A policy that limits listings to a prefix may still allow reads of the whole bucket. */
  private static Optional<List<String>> listLogNames(S3Reader reader, Path logDirectory) {
    return listNames(reader, logDirectory + "/")
        .or(
            () ->
                TableLogGuard.listFixedLogNames(logDirectory).stream()
                    .filter(name -> isReadable(reader, logDirectory + "/" + name))
                    .findFirst()
                    .map(List::of));
  }

  /** Without the right to list, S3 answers 403 for an absent key too. */
  private static boolean isReadable(S3Reader reader, String key) {
    try {
      return reader.findObject(key).isPresent();
    } catch (TrivetException error) {
      if (S3Reader.isAccessDenied(error)) {
        return false;
      }
      throw error;
    }
  }

  /** Returns nothing if the listing is denied: a policy may allow only the argument's prefix. */
  private static Optional<List<String>> listNames(S3Reader reader, String prefix) {
    try {
      return Optional.of(
          reader.listObjects(prefix).stream()
              .map(object -> object.name().substring(prefix.length()))
              .toList());
    } catch (TrivetException error) {
      if (S3Reader.isAccessDenied(error)) {
        return Optional.empty();
      }
      throw error;
    }
  }

  /** Refuses a key whose file would be outside {@code directory}, or be that of another key. */
  private static Path resolveKey(Path directory, String key) {
    if (Stream.of(key.split("/", -1)).anyMatch(List.of("", ".", "..")::contains)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s/%s: a key with the component \"\", \".\" or \"..\" is not supported"
              .formatted(directory, key));
    }
    return directory.resolve(key);
  }
}
