package dev.trivet.storage.file;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds and reads the data files that earlier processes left on a worker's disks. The order of the
 * disks may differ from the last start, and a disk may become readable only later.
 */
public final class FileRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(FileRecovery.class);
  private static final Pattern PART_NAME =
      Pattern.compile(
          "(-?\\d{1,19})-(\\d{1,18})-(\\d{1,4})of([1-9]\\d{0,3})(?:-([1-9]\\d{0,8}))?\\.data");

  private final List<Disk> disks;

  /** The file ids and disk roots whose failure has been logged. */
  private final Set<Object> reportedSubjects = ConcurrentHashMap.newKeySet();

  public FileRecovery(List<Disk> disks) {
    this.disks = disks;
  }

  /** Must precede this process's first write. */
  void deleteUnfinishedParts() {
    for (Disk disk : disks) {
      for (String name : listNames(disk)) {
        if (name.endsWith(StripedFileWriter.TEMPORARY_SUFFIX)) {
          disk.discardFile(StripedFile.DIRECTORY + "/" + name);
        }
      }
    }
  }

  /** Returns the files, oldest first. */
  public Collection<StripedFile> findFiles() {
    Map<Long, StripedFile> files = new TreeMap<>();
    disks.forEach(disk -> listNames(disk).forEach(name -> addPart(disk, name, files)));
    return files.values();
  }

  /** Returns the {@linkplain StripedFile#getPartName part names}; none of an unreadable disk. */
  Map<Disk, Set<String>> listPartNames() {
    return disks.stream()
        .collect(
            Collectors.toMap(
                disk -> disk,
                disk ->
                    listNames(disk).stream()
                        .map(name -> StripedFile.DIRECTORY + "/" + name)
                        .collect(Collectors.toSet())));
  }

  /** Returns the sections of {@code file} that can be read now. */
  SectionDirectory.Contents readContents(StripedFile file, IoAccount account) {
    try {
      SectionDirectory.Contents contents = new SectionDirectory(file, account).readContents();
      if (!contents.isComplete() && reportedSubjects.add(file.fileId())) {
        LOG.error("{} has a section whose index is unreadable", file.getPartName(0));
      }
      return contents;
    } catch (TrivetException e) {
      if (!DiskSet.isDiskFailure(e)) {
        throw e;
      }
      if (reportedSubjects.add(file.fileId())) {
        LOG.error("ignoring a file of load {}: {}", file.loadId(), e.getMessage());
      }
      return new SectionDirectory.Contents(List.of(), false, false);
    }
  }

  private List<String> listNames(Disk disk) {
    try {
      return disk.list(StripedFile.DIRECTORY);
    } catch (TrivetException e) {
      if (reportedSubjects.add(disk.getRoot())) {
        LOG.error("disk {} is unreadable: {}", disk.getRoot(), e.getMessage());
      }
      return List.of();
    }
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
    }
  }
}
