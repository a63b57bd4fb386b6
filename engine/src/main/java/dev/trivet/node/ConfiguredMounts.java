package dev.trivet.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares the mounts that the machine should have with those that it has. */
final class ConfiguredMounts {
  private static final String FSTAB_PROPERTY = "trivet.fstabFile";

  /** It has the format of fstab(5). */
  private static final Path MOUNTS_FILE = Path.of("/proc/self/mounts");

  private static final Pattern MOUNT_POINT =
      Pattern.compile("(?md)^[ \\t]*[^#\\s]\\S*[ \\t]+(/\\S*)");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  private ConfiguredMounts() {}

  /**
   * Returns the mount point that fstab has for a directory, if nothing is mounted there. It
   * compares only names, because the inspection of another mount point can block.
   */
  static Optional<String> findAbsentMount(String realPath) {
    Path fstabFile = Path.of(System.getProperty(FSTAB_PROPERTY, "/etc/fstab"));
    return findMountPoint(fstabFile, realPath)
        .filter(
            expected ->
                findMountPoint(MOUNTS_FILE, realPath)
                    .filter(actual -> actual.length() < expected.length())
                    .isPresent());
  }

  /** Returns the innermost one at or above {@code realPath}. An unreadable file has none. */
  private static Optional<String> findMountPoint(Path tableFile, String realPath) {
    try {
      return MOUNT_POINT
          .matcher(new String(Files.readAllBytes(tableFile), UTF_8))
          .results()
          .map(line -> decodeEscapes(line.group(1)).replaceFirst("/+$", ""))
          .filter(mountPoint -> (realPath + "/").startsWith(mountPoint + "/"))
          .max(Comparator.comparingInt(String::length));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static String decodeEscapes(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
