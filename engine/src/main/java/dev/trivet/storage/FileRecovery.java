package dev.trivet.storage;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the data files on a worker's disks at startup, and deletes unfinished ones. */
final class FileRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(FileRecovery.class);
  private static final Pattern PART_NAME =
      Pattern.compile(
          "(-?\\d{1,19})-(\\d{1,18})-(\\d{1,4})of([1-9]\\d{0,3})(?:-([1-9]\\d{0,8}))?\\.data");

  private FileRecovery() {}

  /** Returns the files, oldest first. The order of {@code disks} may differ from the last start. */
  static Collection<StripedFile> findFiles(List<Disk> disks) {
    Map<Long, StripedFile> files = new TreeMap<>();
    for (Disk disk : disks) {
      try {
        disk.list(StripedFile.DIRECTORY).forEach(name -> addPart(disk, name, files));
      } catch (TrivetException e) {
        LOG.error("disk {} is unreadable: {}", disk.getRoot(), e.getMessage());
      }
    }
    return files.values();
  }

  private static void addPart(Disk disk, String name, Map<Long, StripedFile> files) {
    Matcher matcher = PART_NAME.matcher(name);
    if (matcher.matches()) {
      long loadId = Long.parseLong(matcher.group(1));
      int partCount = Integer.parseInt(matcher.group(4));
      int stripeBytes =
          matcher.group(5) == null
              ? StripedFile.MIN_STRIPE_BYTES
              : Integer.parseInt(matcher.group(5));
      files
          .computeIfAbsent(
              Long.parseLong(matcher.group(2)),
              fileId -> new StripedFile(loadId, fileId, partCount, stripeBytes, new HashMap<>()))
          .parts()
          .put(Integer.parseInt(matcher.group(3)), disk);
    } else if (name.endsWith(StripedFileWriter.TEMPORARY_SUFFIX)) {
      DiskSet.runCleanup(() -> disk.delete(StripedFile.DIRECTORY + "/" + name));
    }
  }
}
