package dev.trivet.benchmark;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The {@code workload} directory of the checkout or package that this class was loaded from. */
public final class WorkloadFiles {
  private static final Pattern INCLUDE =
      Pattern.compile("^-- include (\\S+\\.sql)(?: s/([^/\\n]+)/([^/\\n]*)/)?$", Pattern.MULTILINE);
  private static final int MAX_INCLUDE_DEPTH = 8;

  private WorkloadFiles() {}

  public static Path findDirectory() {
    Path codeSource =
        Path.of(
            URI.create(
                WorkloadFiles.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toString()));
    for (Path parent = codeSource; parent != null; parent = parent.getParent()) {
      if (Files.isRegularFile(parent.resolve("workload/generate.sql"))) {
        return parent.resolve("workload");
      }
    }
    throw new TrivetException(SqlState.UNDEFINED_FILE, "no workload directory above " + codeSource);
  }

  /** Returns the profile file with the path or the name {@code profile}. */
  public static Path findProfile(String profile) {
    Path profiles = findDirectory().resolve("profiles");
    for (Path file : List.of(Path.of(profile), profiles.resolve(profile + ".toml"))) {
      if (Files.isRegularFile(file)) {
        return file;
      }
    }
    List<String> names =
        listFiles(profiles, ".toml").stream().map(WorkloadFiles::getBaseName).toList();
    throw new TrivetException(
        SqlState.UNDEFINED_FILE,
        "profile \"" + profile + "\" is neither a file nor one of " + names);
  }

  /** Returns the directory with the path {@code workload}, or with that name in the package. */
  public static Path findWorkload(String workload) {
    for (Path directory : List.of(Path.of(workload), findDirectory().resolve(workload))) {
      if (Files.isRegularFile(directory.resolve("schema.sql"))) {
        return directory;
      }
    }
    throw new TrivetException(
        SqlState.UNDEFINED_FILE,
        "workload \"%s\" is not a directory with schema.sql, here or in %s"
            .formatted(workload, findDirectory()));
  }

  /**
   * Reads {@code file}, and expands each line {@code -- include PATH [s/REGEX/REPLACEMENT/]}. PATH
   * is relative to {@code file}.
   */
  static String readSql(Path file) {
    return readSql(file, 0);
  }

  private static String readSql(Path file, int depth) {
    if (depth > MAX_INCLUDE_DEPTH) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "includes are nested more than " + MAX_INCLUDE_DEPTH + " deep at " + file);
    }
    return INCLUDE
        .matcher(readText(file))
        .replaceAll(
            match -> {
              String sql = readSql(file.resolveSibling(match.group(1)), depth + 1);
              return Matcher.quoteReplacement(
                  match.group(2) == null ? sql : sql.replaceAll(match.group(2), match.group(3)));
            });
  }

  /** Returns the files of {@code directory} whose names end in {@code suffix}, in name order. */
  static List<Path> listFiles(Path directory, String suffix) {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    } catch (IOException error) {
      throw new UncheckedIOException("cannot list " + directory, error);
    }
  }

  static String getBaseName(Path file) {
    return file.getFileName().toString().replaceFirst("\\.[^.]*$", "");
  }

  static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException error) {
      throw new UncheckedIOException("cannot read " + file, error);
    }
  }
}
