package dev.trivet.storage.repair;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.ChunkRun;
import dev.trivet.storage.file.PeerCalls;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ChunkIndex;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/**
 * Reads stored files in order to mark their sections as suspect, or as intact again. It bypasses
 * the page cache, which can hold an intact copy of a block that the device has lost.
 */
public record SectionVerifier(SectionStore store, IoAccount account) {
  /** The pages that all confirmations read at once. A larger page is read alone. */
  public static final int MAX_CONFIRMATION_BYTES = 2 << 20;

  public SectionVerifier {
    account = account.createUncachedView();
  }

  static Map<StripedFile, List<Section>> groupByFile(List<Section> sections) {
    return sections.stream().collect(Collectors.groupingBy(Section::file));
  }

  /** Marks all sections of each file that has a part which cannot be read or has another size. */
  void probeFiles() {
    groupByFile(store.listIntactSections())
        .forEach(
            (file, sections) ->
                runCheck(
                    sections,
                    () -> {
                      file.probeParts(account);
                      new SectionDirectory(file, account).checkDirectory();
                    }));
  }

  /**
   * Describes a load after a check of each file's directory, and of a page on each of its disks.
   *
   * @param readPermits the worker's {@link #MAX_CONFIRMATION_BYTES} permits
   */
  public LoadInventory confirmLoad(long loadId, Semaphore readPermits) {
    groupByFile(store.listIntactSections(loadId))
        .forEach(
            (file, sections) ->
                runCheck(
                    sections,
                    () -> {
                      new SectionDirectory(file, account).checkDirectory();
                      verifyPageOfEachPart(file, sections, readPermits);
                    }));
    return store.describeLoad(loadId);
  }

  /** Returns those of a file's {@code sections} that a restart would find, and marks the others. */
  List<Section> verifyIndexes(StripedFile file, List<Section> sections) {
    List<Section> intactSections = new ArrayList<>();
    runCheck(
        sections,
        () -> {
          Set<Integer> intactBuckets = new SectionDirectory(file, account).findIntactBuckets();
          for (Section section : sections) {
            if (intactBuckets.contains(section.bucket())) {
              intactSections.add(section);
            } else {
              store.markCorrupt(section, "its index in " + file.getPartName(0) + " is unreadable");
            }
          }
        });
    return intactSections;
  }

  /**
   * Returns whether all chunks of {@code section} are intact, and otherwise marks it.
   *
   * @param executor runs each read on the calling thread, and may pause it
   */
  boolean verifyChunks(Section section, Executor executor) {
    return runCheck(
        List.of(section),
        () -> {
          for (ChunkRun run : ChunkRun.cutSection(section.index(), store.getRequestBytes())) {
            executor.execute(() -> store.readChunks(section, run, account));
          }
        });
  }

  /** Verifies every byte of the suspect sections, because their read errors may have ended. */
  void verifySuspectSections() {
    verifySections(store.listSuspectSections());
  }

  /** Marks those of {@code suspectSections} as intact whose every byte is. */
  void verifySections(List<Section> suspectSections) {
    groupByFile(suspectSections)
        .forEach(
            (file, sections) -> {
              for (Section section : verifyIndexes(file, sections)) {
                if (verifyChunks(section, Runnable::run)) {
                  store.markIntact(section);
                }
              }
            });
  }

  private void verifyPageOfEachPart(
      StripedFile file, List<Section> sections, Semaphore readPermits) {
    Set<Integer> unreadParts = new HashSet<>(file.parts().keySet());
    for (Section section : sections) {
      long[][] offsets = section.chunkOffsets();
      for (int column = 0; column < offsets.length && !unreadParts.isEmpty(); column++) {
        for (int rowGroup = 0; rowGroup < offsets[column].length; rowGroup++) {
          if (unreadParts.remove(file.getPart(offsets[column][rowGroup]))) {
            int[] blocks = {ChunkIndex.HEADER_BLOCK, ChunkIndex.HEADER_BLOCK + 1};
            Slice page = new Slice(section.index().readRowGroups().get(rowGroup), column, blocks);
            verifyPage(section, page, readPermits);
          }
        }
      }
    }
  }

  private void verifyPage(Section section, Slice page, Semaphore readPermits) {
    int permitCount = Math.min(page.getLength(), MAX_CONFIRMATION_BYTES);
    Futures.acquirePermits(readPermits, permitCount);
    try {
      store.readSlices(section, List.of(page), account);
    } finally {
      readPermits.release(permitCount);
    }
  }

  /** Returns whether {@code check} succeeds, and otherwise marks {@code sections}. */
  private boolean runCheck(List<Section> sections, Runnable check) {
    try {
      check.run();
      return true;
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      sections.forEach(section -> store.markCorrupt(section, e.getMessage()));
      return false;
    }
  }
}
