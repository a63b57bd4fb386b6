package dev.trivet.benchmark.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The descriptors and threads of a process, as /proc shows them; none on a system without it. */
record ProcessHandles(long socketCount, List<String> deletedFiles, List<String> threadNames) {
  static final ProcessHandles NONE = new ProcessHandles(0, List.of(), List.of());

  /** The JVM's threads, and pools that start on demand and have a fixed bound. */
  private static final String POOLED_THREADS =
      "(ForkJoinPool|VirtualThread|.*Poller|MasterPoller|C[12] Compiler|GC |G1 |clock|disk-sync|globalEvent"
          + "|process reaper|Attach Listener|PostgreSQL-JDBC|CompletableFutu|.*Timer).*";

  private interface EntryReader {
    String readEntry(Path entry) throws IOException;
  }

  static ProcessHandles read(ProcessHandle process) {
    Path directory = Path.of("/proc", Long.toString(process.pid()));
    List<String> descriptors =
        readEntries(directory.resolve("fd"), entry -> Files.readSymbolicLink(entry).toString());
    return new ProcessHandles(
        descriptors.stream().filter(name -> name.startsWith("socket:")).count(),
        descriptors.stream().filter(name -> name.matches(".*/disk-\\d+/.* \\(deleted\\)")).toList(),
        readEntries(directory.resolve("task"), entry -> Files.readString(entry.resolve("comm")))
            .stream()
            .map(String::strip)
            .filter(name -> !name.matches(POOLED_THREADS))
            .sorted()
            .toList());
  }

  /** A running node may have twice its initial threads, since a leader has more than a follower. */
  List<String> findExcess(String owner, long maxSocketCount, ProcessHandles initial) {
    List<String> leaks = new ArrayList<>();
    if (socketCount > maxSocketCount) {
      leaks.add(
          "%s has %d sockets; expected at most %d".formatted(owner, socketCount, maxSocketCount));
    }
    if (!initial.deletedFiles.containsAll(deletedFiles)) {
      leaks.add(owner + " holds open " + deletedFiles);
    }
    if (threadNames.size() > 2 * initial.threadNames.size()) {
      leaks.add(
          "%s has threads %s; it began with %s".formatted(owner, threadNames, initial.threadNames));
    }
    return leaks;
  }

  private static List<String> readEntries(Path directory, EntryReader reader) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.flatMap(entry -> readIfPresent(entry, reader)).toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static Stream<String> readIfPresent(Path entry, EntryReader reader) {
    try {
      return Stream.of(reader.readEntry(entry));
    } catch (IOException _) {
      return Stream.empty();
    }
  }
}
