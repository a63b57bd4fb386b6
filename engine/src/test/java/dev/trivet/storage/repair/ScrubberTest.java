package dev.trivet.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.ManualClock;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubberTest {
  private static final Path IO_COUNTERS = Path.of("/proc/self/io");

  private final ManualClock clock = new ManualClock();
  private List<Path> files;
  private List<Disk> disks;
  private SectionStore store;
  private Scrubber scrubber;

  @BeforeEach
  void storeSections(@TempDir Path directory) throws IOException {
    try (StorageCluster cluster = new StorageCluster(directory)) {
      cluster.loadRows(EventTable.LAYOUT, EventTable.createRows(0, 20_000));
      files = cluster.listFiles("a");
      disks = cluster.getNode("a").disks();
      openStore();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 200})
  void findsAFlippedByteInTheTrailerTheDirectoryOrAnIndex(int distanceFromEnd) throws IOException {
    StripedFile file = store.listIntactSections().getFirst().file();
    long offset = file.readSize() - distanceFromEnd;
    int part = file.getPart(offset);
    Path path = file.parts().get(part).getRoot().resolve(file.getPartName(part));
    byte[] bytes = Files.readAllBytes(path);
    bytes[bytes.length - distanceFromEnd] ^= 1;
    Files.write(path, bytes);

    runPass();

    List<Integer> intactBuckets = store.listIntactSections().stream().map(Section::bucket).toList();
    assertThat(intactBuckets).hasSizeLessThan(StorageCluster.BUCKET_COUNT);
    openStore();
    assertThat(store.listIntactSections()).map(Section::bucket).isEqualTo(intactBuckets);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sectionsCountAgainOnceTheirReadErrorHasEnded(boolean failsAtStart) throws IOException {
    Path hiddenPart = Files.move(files.getLast(), files.getLast().resolveSibling("hidden"));
    if (failsAtStart) {
      openStore();
    }
    scrubber.probeFiles();
    scrubber.retryFailedReads();
    assertThat(store.listIntactSections()).isEmpty();

    Files.move(hiddenPart, files.getLast());
    scrubber.retryFailedReads();
    assertThat(store.listIntactSections()).hasSize(StorageCluster.BUCKET_COUNT);
    assertThat(store.listLoads()).noneMatch(LoadInventory::hasRetainedFiles);
  }

  @Test
  void sectionFromAnIncompleteFileCountsOnceItsDiskIsMounted() throws IOException {
    Section original = store.listIntactSections().getFirst();
    Path hiddenPart = Files.move(files.getLast(), files.getLast().resolveSibling("hidden"));
    openStore();
    StripedFile incomplete = store.listRetainedFiles(original.file().loadId()).getFirst();
    store.addSuspectSection(
        new Section(original.bucket(), original.index(), incomplete, original.chunkOffsets()));

    Files.move(hiddenPart, files.getLast());
    scrubber.retryFailedReads();
    assertThat(store.listIntactSections()).hasSize(StorageCluster.BUCKET_COUNT);
  }

  @Test
  void findsAFlippedByteThatNoScanReads() throws IOException {
    runPass();
    assertThat(store.listIntactSections()).hasSize(StorageCluster.BUCKET_COUNT);
    byte[] bytes = Files.readAllBytes(files.getFirst());
    bytes[bytes.length / 2] ^= 1;
    Files.write(files.getFirst(), bytes);
    runPass();
    assertThat(store.listIntactSections()).hasSize(StorageCluster.BUCKET_COUNT - 1);
  }

  @Test
  @Timeout(60)
  void completesAPassOnDisksThatAreNeverIdle() throws IOException {
    Files.delete(files.getLast());

    disks.getFirst().replaceFile("busy", new byte[64 << 10], new IoAccount());

    runPass(() -> disks.getFirst().readFile("busy", new IoAccount()));

    assertThat(store.listIntactSections()).hasSizeLessThan(StorageCluster.BUCKET_COUNT);
  }

  /** Bug 3442. A worker reads its disk ids every second while a coordinator is unreachable. */
  @Test
  void readsOfSmallRecordsDoNotPostponeAPass() {
    Disk disk = disks.getFirst();
    disk.replaceFile("record", new byte[32], new IoAccount());

    for (int second = 0; second < 60; second++) {
      disk.readFile("record", new IoAccount());
      clock.advance(Duration.ofSeconds(1));
      assertThat(scrubber.areDisksIdle()).isEqualTo(second >= 20);
    }
    disk.replaceFile("rows", new byte[64 << 10], new IoAccount());
    assertThat(scrubber.areDisksIdle()).isFalse();
  }

  @Test
  @Timeout(60)
  void cachedScansPostponeAPassUntilItIsOverdue() throws IOException {
    Files.delete(files.getLast());
    AtomicLong lookupCount = new AtomicLong();
    scrubber = new Scrubber(store, disks, lookupCount::incrementAndGet, clock);
    long startNanos = clock.getNanoTime();

    runPass(
        () -> {
          if (clock.getSecondsSince(startNanos) < Duration.ofMinutes(15).toSeconds()) {
            assertThat(store.listIntactSections()).hasSize(StorageCluster.BUCKET_COUNT);
            LockSupport.parkNanos(200_000);
          }
        });

    assertThat(store.listIntactSections()).hasSizeLessThan(StorageCluster.BUCKET_COUNT);
  }

  @Test
  void aProbeMarksEverySectionOfAFileWithALostPart() throws IOException {
    scrubber.probeFiles();
    assertThat(store.listIntactSections()).hasSize(StorageCluster.BUCKET_COUNT);
    Files.delete(files.getLast());
    scrubber.probeFiles();
    assertThat(store.listIntactSections()).isEmpty();
  }

  @Test
  @Timeout(60)
  void repeatsADeletionThatHasFailed() {
    disks.forEach(disk -> disk.setFault(DiskFault.FAILED));
    store.deleteSections(store.listLoads().getFirst().loadId(), _ -> true, true);
    disks.forEach(disk -> disk.setFault(DiskFault.NONE));
    assertThat(files).allMatch(Files::exists);

    Thread thread = Thread.startVirtualThread(scrubber::runUntilInterrupted);
    try {
      while (files.stream().anyMatch(Files::exists)) {
        Futures.checkInterrupted();
        clock.advance(Duration.ofSeconds(1));
      }
    } finally {
      thread.interrupt();
    }
  }

  @Test
  @Timeout(60)
  void aConfirmationWaitsForThePermitsOfItsPage() {
    Semaphore permits = new Semaphore(0);
    long loadId = store.listLoads().getFirst().loadId();
    CompletableFuture<LoadInventory> reply =
        Futures.supplyAsync(
            () -> new SectionVerifier(store, new IoAccount()).confirmLoad(loadId, permits));
    while (!reply.isDone() && !permits.hasQueuedThreads()) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    assertThat(reply).isNotDone();
    permits.release(SectionVerifier.MAX_CONFIRMATION_BYTES);
    assertThat(Futures.await(reply).buckets().size()).isEqualTo(StorageCluster.BUCKET_COUNT);
  }

  @Test
  void aPassReadsTheDeviceAlthoughEveryPageIsCached() throws IOException {
    assertReadsDevice(this::runPass);
  }

  @Test
  void aSuspectSectionCountsAgainOnlyAfterAReadOfTheDevice() throws IOException {
    store.listIntactSections().forEach(section -> store.markCorrupt(section, "injected"));
    assertReadsDevice(scrubber::retryFailedReads);
  }

  private void assertReadsDevice(Runnable verification) throws IOException {
    assumeTrue(Files.exists(IO_COUNTERS), "the kernel does not count reads from devices");
    assumeTrue(
        List.of("ext4", "xfs").contains(Files.getFileStore(files.getFirst()).type()),
        "the temporary directory may not be on a block device");
    long cachedBytes = 0;
    for (Path file : files) {
      cachedBytes += Files.readAllBytes(file).length;
    }
    long initialBytes = readDeviceByteCount();
    verification.run();
    assertThat(readDeviceByteCount() - initialBytes).isGreaterThanOrEqualTo(cachedBytes);
    assertThat(store.listIntactSections()).hasSize(StorageCluster.BUCKET_COUNT);
  }

  private static long readDeviceByteCount() throws IOException {
    Properties counters = new Properties();
    counters.load(new StringReader(Files.readString(IO_COUNTERS)));
    return Long.parseLong(counters.getProperty("read_bytes"));
  }

  private void openStore() {
    Sizing sizing = new Sizing(1 << 20, 1);
    store = new SectionStore(new DiskSet(disks, sizing), new StorageMemory(sizing, _ -> true));
    scrubber = new Scrubber(store, disks, () -> 0, clock);
  }

  private void runPass() {
    runPass(() -> {});
  }

  private void runPass(Runnable everySecond) {
    CompletableFuture<Void> pass =
        CompletableFuture.runAsync(scrubber::verifyAllSections, Thread.ofPlatform()::start);
    while (!pass.isDone()) {
      everySecond.run();
      clock.advance(Duration.ofSeconds(1));
    }
    Futures.await(pass);
  }
}
