package dev.trivet.io.disk;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.PlatformThreads;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.Usage;
import dev.trivet.io.Wait;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data directory on its own device. Names are relative paths such as {@code loads/17.data}; the
 * empty name is the root. Failures are UNDEFINED_FILE, DISK_FULL or IO_ERROR.
 *
 * <p>A file survives power loss after {@link DiskFile#sync} and {@link #syncDirectory}.
 */
public final class Disk {
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final int SYNC_THREAD_COUNT = 2;

  /** Freeing the blocks of a larger file would stall a virtual thread's carrier. */
  private static final long MIN_SLOW_DELETION_BYTES = 16 << 20;

  /** A system call that takes longer is left running, since its device may hang. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(1);

  interface SystemCall<T, E extends Exception> {
    T run() throws E;
  }

  interface FileOperation<T> extends SystemCall<T, IOException> {}

  /** A system call in progress, which writes back up to {@code syncBytes}. */
  record RunningOperation(long id, long syncBytes) {}

  private final Path root;
  private final Clock clock;
  private final DiskThrottle throttle;
  private final DiskMeter meter = new DiskMeter(DiskMeter::readFetchedBytes);
  private final DiskQueue queue;
  private final ExecutorService syncExecutor =
      PlatformThreads.createExecutor("disk-sync", SYNC_THREAD_COUNT);
  private final ExecutorService deletionExecutor = PlatformThreads.createExecutor("disk-delete", 1);
  private final UnsyncedWrites unsyncedWrites = new UnsyncedWrites();
  private final Set<RunningOperation> runningOperations = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastOperationId = new AtomicLong();
  private final Set<String> undeletedNames = ConcurrentHashMap.newKeySet();
  private final InjectedFaults faults = new InjectedFaults();
  private final List<Runnable> rootChecks = new CopyOnWriteArrayList<>();
  private volatile boolean isClosed;
  private volatile @Nullable SpaceReserve spaceReserve;
  private volatile Optional<DirectoryHandle> rootHandle = Optional.empty();

  /** Opens or creates an unthrottled disk. */
  public Disk(Path root) {
    this(root, Clock.getSystemClock(), TokenBucket.UNLIMITED, 0);
  }

  /** Opens or creates a disk whose reads and writes share {@code bytesPerSecond}. */
  public Disk(Path root, Clock clock, long bytesPerSecond, long seekBytes) {
    this.root = root.toAbsolutePath().normalize();
    this.clock = clock;
    throttle = new DiskThrottle(seekBytes, clock.getNanoTime());
    throttle.setRate(bytesPerSecond);
    queue = new DiskQueue(clock, throttle, meter, PlatformThreads.createExecutor("disk-io", 1));
    runOperation("create", "", () -> Files.createDirectories(this.root));
    // This also hides the files that libraries create, and those of earlier releases.
    runOperation(
        "restrict access to",
        "",
        () ->
            Files.setPosixFilePermissions(this.root, PosixFilePermissions.fromString("rwx------")));
  }

  public Path getRoot() {
    return root;
  }

  public DiskThrottle getThrottle() {
    return throttle;
  }

  /** Returns the totals since the start. */
  public Usage getUsage() {
    return meter.getUsage();
  }

  /** Returns the device's rates: calibrated, and then tracked from the transfers that reach it. */
  public DiskRates getRates() {
    return meter.getRates();
  }

  /** Replaces the rates, until later transfers show others. */
  public void setRates(DiskRates rates) {
    meter.setRates(rates);
  }

  /** Returns how many times faster than the device the page cache has made recent reads. */
  public double getPageCacheSpeedup() {
    return meter.getPageCacheSpeedup();
  }

  /** Creates an empty file, and its directory if needed, in place of any file of that name. */
  public DiskFile create(String name) {
    return createFile(name, false);
  }

  /** Like {@link #create}, for aligned requests that each reach the device as they are. */
  public DiskFile createUncached(String name) {
    return createFile(name, true);
  }

  private DiskFile createFile(String name, boolean isUncached) {
    rootChecks.forEach(Runnable::run);
    checkSpace(name);
    createParentDirectory(name);
    delete(name);
    return runOperation(
        "create",
        name,
        () ->
            new DiskFile(
                this, name, resolve(name), unsyncedWrites.onCreate(resolve(name)), isUncached));
  }

  /** Opens an existing file for reading. */
  public DiskFile open(String name) {
    return runOperation("open", name, () -> new DiskFile(this, name, resolve(name), null, false));
  }

  /**
   * Like {@link #open}, but also finds a file that a mount has hidden since {@link #setRootHandle}.
   * A restart loses such a file, so its name must be unique, and it must not count as a copy.
   */
  public DiskFile openIncludingHidden(String name) {
    return runOperation(
        "open",
        name,
        () -> {
          try {
            return new DiskFile(this, name, resolve(name), null, false);
          } catch (NoSuchFileException e) {
            Path path =
                rootHandle.flatMap(handle -> handle.findHiddenPath(name)).orElseThrow(() -> e);
            return new DiskFile(this, name, path, null, false);
          }
        });
  }

  /** Sets the directory that {@link #openIncludingHidden} searches. The caller closes it. */
  public void setRootHandle(DirectoryHandle handle) {
    rootHandle = Optional.of(handle);
  }

  /** Like {@link #open}, but reads bypass the page cache if the file system allows that. */
  public DiskFile openUncached(String name) {
    return runOperation("open", name, () -> new DiskFile(this, name, resolve(name), null, true));
  }

  public boolean exists(String name) {
    return trackOperation(0, () -> Files.exists(resolve(name)));
  }

  /** Returns the space that new files can use, or 0 if the disk cannot tell. */
  public long getFreeBytes() {
    return findFreeBytes().orElse(0);
  }

  /** Returns false if the directory is missing, or its file system or mode refuses writes. */
  public boolean isWritable() {
    return trackOperation(0, () -> Files.isWritable(root));
  }

  /**
   * Like {@link #getFreeBytes}, for a decision that must distinguish a failure from a full disk.
   */
  public OptionalLong findFreeBytes() {
    SpaceReserve reserve = spaceReserve;
    long reservedBytes = reserve == null ? 0 : reserve.getReservedBytes();
    long maxBytes = Math.min(faults.maxFreeBytes, getRemainingCapacity());
    return findUsableBytes().stream()
        .map(usableBytes -> Math.clamp(usableBytes - reservedBytes, 0, maxBytes))
        .findAny();
  }

  private OptionalLong findUsableBytes() {
    File directory = root.toFile();
    long usableBytes = trackOperation(0, directory::getUsableSpace);
    if (usableBytes == 0) {
      // File reports each error as 0. FileStore throws, but first parses the mount table.
      try {
        usableBytes = runOperation("inspect", "", () -> Files.getFileStore(root).getUsableSpace());
      } catch (TrivetException _) {
        return OptionalLong.empty();
      }
    }
    return OptionalLong.of(usableBytes);
  }

  /** Injects a small device: a write that takes the files' total beyond this fails. */
  public void setCapacityBytes(long capacityBytes) {
    faults.capacityBytes = capacityBytes;
  }

  /** Makes the files in subdirectories leave a {@link SpaceReserve}, which counts as used. */
  public void enableSpaceReserve() {
    spaceReserve =
        new SpaceReserve(trackOperation(0, root.toFile()::getTotalSpace), this::findUsableBytes);
  }

  /** Injects a call that precedes each append in a subdirectory, and may delay it. */
  public void setAppendInterceptor(Runnable interceptor) {
    faults.appendInterceptor = interceptor;
  }

  /** Injects a shortage of space: limits the result of {@link #getFreeBytes}, but not writes. */
  public void setMaxFreeBytes(long maxFreeBytes) {
    faults.maxFreeBytes = maxFreeBytes;
  }

  public long getFileSize(String name) {
    return runOperation("inspect", name, () -> Files.size(resolve(name)));
  }

  /** Deletes a file if it exists. Handles that are open can still read it. */
  public void delete(String name) {
    rootChecks.forEach(Runnable::run);
    Path path = resolve(name);
    long fileBytes = trackOperation(0, path.toFile()::length);
    Runnable deletion = () -> runOperation("delete", name, () -> Files.deleteIfExists(path));
    if (fileBytes < MIN_SLOW_DELETION_BYTES) {
      deletion.run();
    } else {
      awaitUninterruptibly(CompletableFuture.runAsync(deletion, deletionExecutor));
    }
    unsyncedWrites.onDelete(resolve(name));
  }

  /**
   * Deletes a file whose name is never used again. After a failure, the next successful call or
   * {@link #retryDeletions} does.
   */
  public void discardFile(String name) {
    try {
      delete(name);
      retryDeletions();
    } catch (TrivetException e) {
      LOG.warn("{}; it will be retried", e.getMessage());
      undeletedNames.add(name);
    }
  }

  /** Repeats the deletions of {@link #discardFile} that have failed. */
  public void retryDeletions() {
    for (String name : List.copyOf(undeletedNames)) {
      try {
        delete(name);
        undeletedNames.remove(name);
      } catch (TrivetException e) {
        LOG.debug("{}; it will be retried", e.getMessage());
      }
    }
  }

  /** Deletes a directory and its contents, if it exists. */
  public void deleteDirectory(String name) {
    if (exists(name)) {
      runOperation(
              "list",
              name,
              () -> {
                try (Stream<Path> paths = Files.walk(resolve(name))) {
                  return paths.sorted(Comparator.reverseOrder()).toList();
                }
              })
          .forEach(path -> delete(root.relativize(path).toString()));
    }
  }

  /** Returns the size of every file on the disk. One that is deleted meanwhile counts as empty. */
  public LongStream listFileSizes() {
    return listSizesBelow(root.toFile());
  }

  private LongStream listSizesBelow(File file) {
    File[] children = trackOperation(0, () -> Optional.ofNullable(file.listFiles())).orElse(null);
    return children == null
        ? LongStream.of(file.length())
        : Stream.of(children).flatMapToLong(this::listSizesBelow);
  }

  /** Renames a file atomically, in place of any file named {@code newName}. */
  public void rename(String name, String newName) {
    rootChecks.forEach(Runnable::run);
    createParentDirectory(newName);
    boolean replaced = exists(newName);
    runOperation(
        "rename",
        name,
        () -> Files.move(resolve(name), resolve(newName), StandardCopyOption.ATOMIC_MOVE));
    unsyncedWrites.onRename(resolve(name), resolve(newName), replaced);
  }

  /** Returns the sorted names, without {@code directory}, of its entries; none if it is absent. */
  public List<String> list(String directory) {
    rootChecks.forEach(Runnable::run);
    if (!exists(directory)) {
      return List.of();
    }
    return runOperation(
        "list",
        directory,
        () -> {
          try (Stream<Path> paths = Files.list(resolve(directory))) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
          }
        });
  }

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public void syncDirectory(String directory) {
    syncPath(directory, () -> unsyncedWrites.onDirectorySync(resolve(directory)));
  }

  /** Makes the contents of a file durable, for a writer that bypasses this class. */
  public void syncFile(String name) {
    syncPath(name, () -> {});
  }

  private void syncPath(String name, Runnable onSynced) {
    runSync(
        name,
        0,
        () -> {
          try (FileChannel channel = FileChannel.open(resolve(name))) {
            channel.force(true);
            onSynced.run();
            return channel;
          }
        });
  }

  /** Returns the contents of a small file. */
  public byte[] readFile(String name, IoAccount account) {
    try (DiskFile file = open(name)) {
      return file.read(0, Math.toIntExact(file.getSize()), account);
    }
  }

  /** Sets the contents of a small file, atomically and durably. One thread at a time per name. */
  public void replaceFile(String name, byte[] contents, IoAccount account) {
    String temporaryName = name + ".tmp";
    try (DiskFile file = create(temporaryName)) {
      file.append(contents, account);
      file.sync();
    }
    rename(temporaryName, name);
    syncDirectory(getParentName(name));
  }

  /** Gives a file to the owner of the root, so that a node can use what another user wrote. */
  public void copyRootOwner(String name) {
    runOperation(
        "change the owner of",
        name,
        () ->
            Files.setAttribute(
                resolve(name), "owner:owner", Files.getOwner(root), LinkOption.NOFOLLOW_LINKS));
  }

  /** Adds a check that precedes each listing, and each creation, rename and deletion of a file. */
  public void addRootCheck(Runnable check) {
    rootChecks.add(check);
  }

  /** Replaces the injected fault. */
  public void setFault(DiskFault newFault) {
    faults.setFault(newFault);
  }

  /** Throws the injected fault, if any, for a writer of {@code name} that bypasses this class. */
  public void checkWritable(String name) {
    checkSpace(name);
    awaitEndOfStall();
    runOperation("write", name, () -> name);
  }

  /** Simulates a power failure: this object fails, and whatever was not synced is lost. */
  public void cutPower() {
    setFault(DiskFault.FAILED);
    try {
      unsyncedWrites.discard();
    } catch (IOException e) {
      throw translateError("revert", "", e);
    }
  }

  /** Makes all later operations fail, and waits for the running ones. */
  public void close() {
    isClosed = true;
    List<RunningOperation> earlier = listRunningOperations();
    long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    while (earlier.stream().anyMatch(runningOperations::contains)
        && deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(CLOSE_POLL_INTERVAL.toNanos());
    }
  }

  DiskQueue getQueue() {
    return queue;
  }

  void submitRead(DiskRequest request) {
    faults.runAfterReadStall(() -> queue.submit(request));
  }

  UnsyncedWrites getUnsyncedWrites() {
    return unsyncedWrites;
  }

  /** The small files in the root may use the reserve. */
  void reserveSpace(String name, int length, CompletableFuture<Void> append) {
    boolean isInRoot = !name.contains("/");
    if (!isInRoot) {
      faults.appendInterceptor.run();
    }
    if (length > getRemainingCapacity()) {
      throw createInjectedSpaceError(name);
    }
    SpaceReserve reserve = spaceReserve;
    if (isInRoot || reserve == null) {
      return;
    }
    if (!reserve.tryBeginAppend(length)) {
      throw new TrivetException(
          SqlState.DISK_FULL,
          "could not write %s: the file system has only its reserve of %d bytes left"
              .formatted(resolve(name), reserve.getReservedBytes()));
    }
    var _ = append.whenComplete((_, _) -> reserve.endAppend(length));
  }

  private long getRemainingCapacity() {
    return faults.getRemainingCapacity(() -> listFileSizes().sum());
  }

  private void checkSpace(String name) {
    if (faults.isFull()) {
      throw createInjectedSpaceError(name);
    }
  }

  private TrivetException createInjectedSpaceError(String name) {
    return translateError(
        "write", name, new IOException(SpaceErrors.NO_SPACE_MESSAGE + " (injected)"));
  }

  public Clock getClock() {
    return clock;
  }

  Path resolve(String name) {
    Path path = root.resolve(name).normalize();
    if (!path.startsWith(root)) {
      throw new IllegalArgumentException("file name \"" + name + "\" is outside " + root);
    }
    return path;
  }

  <T> T runOperation(String verb, String name, FileOperation<T> operation) {
    try {
      faults.checkDevice();
      T result =
          trackOperation(
              0,
              () -> {
                if (isClosed) {
                  throw new IOException("the disk is closed");
                }
                return operation.run();
              });
      // An operation that overlaps a power failure must not report success.
      try {
        faults.checkDevice();
      } catch (IOException e) {
        if (result instanceof DiskFile file) {
          file.close();
        }
        throw e;
      }
      return result;
    } catch (IOException e) {
      throw translateError(verb, name, e);
    } catch (UncheckedIOException e) {
      throw translateError(verb, name, Objects.requireNonNull(e.getCause()));
    }
  }

  List<RunningOperation> listRunningOperations() {
    return List.copyOf(runningOperations);
  }

  /** Runs {@code systemCall} where the {@link DiskWatchdog} sees it. */
  <T, E extends Exception> T trackOperation(long syncBytes, SystemCall<T, E> systemCall) throws E {
    RunningOperation running = new RunningOperation(lastOperationId.incrementAndGet(), syncBytes);
    runningOperations.add(running);
    try {
      return systemCall.run();
    } finally {
      runningOperations.remove(running);
    }
  }

  TrivetException translateError(String verb, String name, IOException error) {
    SqlState state =
        error instanceof NoSuchFileException
            ? SqlState.UNDEFINED_FILE
            : SpaceErrors.isDiskFull(error) ? SqlState.DISK_FULL : SqlState.IO_ERROR;
    return new TrivetException(
        state, "could not " + verb + " " + resolve(name) + ": " + error, error);
  }

  void runSync(String name, long syncBytes, FileOperation<?> operation) {
    var _ = runBlocking("sync", name, syncBytes, operation);
  }

  /** Runs a slow call on a platform thread, because it would stall a virtual thread's carrier. */
  <T> T runBlocking(String verb, String name, long syncBytes, FileOperation<T> operation) {
    awaitEndOfStall();
    return Futures.await(
        CompletableFuture.supplyAsync(
            () -> trackOperation(syncBytes, () -> runOperation(verb, name, operation)),
            syncExecutor),
        Wait.DISK);
  }

  /** Synchronized so that no thread uses a new directory before its own entry is durable. */
  private synchronized void createParentDirectory(String name) {
    String directory = getParentName(name);
    if (!exists(directory)) {
      if (!directory.isEmpty()) {
        createParentDirectory(directory);
      }
      runOperation("create", directory, () -> Files.createDirectory(resolve(directory)));
      syncDirectory(getParentName(directory));
    }
  }

  private void awaitEndOfStall() {
    trackOperation(0, () -> faults.awaitEndOfSyncStall(clock));
  }

  /** A canceled query deletes its files on an interrupted thread. */
  private static void awaitUninterruptibly(CompletableFuture<Void> future) {
    try {
      future.join();
    } catch (CompletionException e) {
      throw TrivetException.from(Objects.requireNonNull(e.getCause()));
    }
  }

  private static String getParentName(String name) {
    return Objects.toString(Path.of(name).getParent(), "");
  }
}
