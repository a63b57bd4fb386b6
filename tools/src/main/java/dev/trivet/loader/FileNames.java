package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.export.ExportTarget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Classifies the files below a directory argument by their paths relative to it. */
final class FileNames {
  private static final String BACKUP = "[^=]*(~|\\.(bak|backup|orig|te?mp)\\d*)";
  private static final Pattern BACKUP_DIRECTORY = Pattern.compile("(?i)" + BACKUP);
  private static final Pattern BACKUP_FILE =
      Pattern.compile(
          "(?i)#.*#|~\\$.*|.*~|.*\\.(bak|tmp)\\d*(\\..*)?"
              + "|.*\\.(backup|old|orig|save|swp|temp|part|partial|filepart|crdownload|download|inprogress|_COPYING_)");

  /** What browsers and file managers add to a copy's name, and a further extension. */
  private static final List<Pattern> COPY_MARKS =
      Stream.of("(?i)( ?\\(\\d+\\)| \\(copy\\)| (- )?copy( \\(?\\d+\\)?)?)(?=\\.)", "\\.[^.]*$")
          .map(Pattern::compile)
          .toList();

  private FileNames() {}

  /**
   * Returns, sorted, those of {@code files} that a load of the directory {@code argument} reads.
   */
  static List<Path> selectDataFiles(Path argument, List<Path> files, LoadListener listener) {
    files.forEach(FileNames::rejectExportMarker);
    List<Path> dataFiles = new ArrayList<>();
    for (Path file : files.stream().filter(path -> !isHidden(path)).sorted().toList()) {
      if (isBackupOrTemporary(file)) {
        listener.reportNotice(
            argument.resolve(file)
                + ": skipped as a backup or temporary file; to load it, give it as an argument");
      } else {
        dataFiles.add(file);
      }
    }
    if (dataFiles.isEmpty()) {
      throw new TrivetException(SqlState.UNDEFINED_FILE, "the directory has no data file");
    }
    rejectCopies(dataFiles);
    return dataFiles;
  }

  private static void rejectExportMarker(Path file) {
    if (String.valueOf(file.getFileName()).startsWith(ExportTarget.MARKER_PREFIX)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s marks a running or interrupted export, so files may be missing".formatted(file));
    }
  }

  /** Writers such as Spark leave {@code _SUCCESS} and {@code .crc} files beside the data. */
  private static boolean isHidden(Path file) {
    return streamNames(file).anyMatch(name -> name.startsWith(".") || name.startsWith("_"));
  }

  static boolean isBackupOrTemporary(Path file) {
    return BACKUP_FILE.matcher(String.valueOf(file.getFileName())).matches()
        || streamNames(file).anyMatch(BACKUP_DIRECTORY.asMatchPredicate());
  }

  /**
   * Throws if a name derives from that of a sibling. Neither loading nor skipping is safe: {@code
   * a.csv.1} is a second download of {@code a.csv}, or a rotated log with other rows.
   */
  private static void rejectCopies(List<Path> files) {
    Set<Path> fileSet = new HashSet<>(files);
    for (Path file : files) {
      for (Pattern mark : COPY_MARKS) {
        String originalName = mark.matcher(String.valueOf(file.getFileName())).replaceFirst("");
        Path original = file.resolveSibling(originalName);
        if (originalName.contains(".") && !original.equals(file) && fileSet.contains(original)) {
          throw new TrivetException(
              SqlState.INVALID_PARAMETER_VALUE,
              "%s may be a copy of %s; move it out of the directory, or give the files to load as arguments"
                  .formatted(file, original));
        }
      }
    }
  }

  private static Stream<String> streamNames(Path file) {
    return StreamSupport.stream(file.spliterator(), false).map(Path::toString);
  }
}
