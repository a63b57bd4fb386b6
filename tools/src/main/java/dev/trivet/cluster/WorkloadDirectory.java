package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The {@code workload} directory of the checkout or package that this class was loaded from. */
public final class WorkloadDirectory {
  private WorkloadDirectory() {}

  public static Path findDirectory() {
    Path codeSource =
        Path.of(
            URI.create(
                WorkloadDirectory.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toString()));
    for (Path parent = codeSource; parent != null; parent = parent.getParent()) {
      if (Files.isRegularFile(parent.resolve("workload/variants.tsv"))) {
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
        listFiles(profiles, ".toml").stream().map(WorkloadDirectory::getBaseName).toList();
    throw new TrivetException(
        SqlState.UNDEFINED_FILE,
        "profile \"" + profile + "\" is neither a file nor one of " + names);
  }

  /** Returns the files of {@code directory} whose names end in {@code suffix}, in name order. */
  public static List<Path> listFiles(Path directory, String suffix) {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    } catch (IOException error) {
      throw new UncheckedIOException("cannot list " + directory, error);
    }
  }

  public static String getBaseName(Path file) {
    return file.getFileName().toString().replaceFirst("\\.[^.]*$", "");
  }
}
