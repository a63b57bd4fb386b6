package dev.trivet.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The mount points of this process at one time. */
record MountTable(Set<String> mountPoints) {
  private static final Pattern MOUNT_POINT = Pattern.compile("(?md)^(?:[^ \\n]+ ){4}([^ \\n]+)");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** Parses the format of {@code /proc/self/mountinfo}. An unreadable file gives an empty table. */
  static MountTable readFile(Path file) {
    try {
      return new MountTable(
          MOUNT_POINT
              .matcher(new String(Files.readAllBytes(file), UTF_8))
              .results()
              .map(line -> decodeEscapes(line.group(1)))
              .collect(Collectors.toSet()));
    } catch (IOException _) {
      return new MountTable(Set.of());
    }
  }

  /** Returns the mount points at or above {@code realPath}, outermost first. */
  List<String> listMountPoints(String realPath) {
    return mountPoints.stream()
        .filter(point -> point.equals("/") || (realPath + "/").startsWith(point + "/"))
        .sorted()
        .toList();
  }

  private static String decodeEscapes(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
