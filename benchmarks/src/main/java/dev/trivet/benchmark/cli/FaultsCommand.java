package dev.trivet.benchmark.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.trivet.benchmark.ManagedCluster;
import dev.trivet.benchmark.faults.FaultKind;
import dev.trivet.benchmark.faults.FaultOptions;
import dev.trivet.benchmark.faults.FaultRun;
import dev.trivet.benchmark.faults.FaultTarget;
import dev.trivet.benchmark.faults.HistoryChecker;
import dev.trivet.benchmark.faults.InProcessTarget;
import dev.trivet.benchmark.faults.ProcessTarget;
import dev.trivet.benchmark.faults.Violation;
import dev.trivet.cluster.Directories;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.Profile;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code trivet benchmark faults}. */
@Command(
    name = "faults",
    description =
        "Load and query while seeded faults strike, record the history, and check each guarantee.",
    footer = {"", "Example:", "  trivet benchmark faults --profile small-5 --faults 25"},
    showDefaultValues = true)
final class FaultsCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 3;

  /** What to run against; by default, a cluster in this process. */
  static final class Mode {
    @Option(
        names = "--profile",
        paramLabel = "PROFILE",
        description = "Strike real processes of this profile, not a cluster in this process.")
    @Nullable String profile;

    @Option(
        names = "--url",
        paramLabel = "URL",
        description =
            "Run only the clients, against a cluster whose faults come from outside."
                + " Replaces and drops its tables fault_*.")
    @Nullable String url;

    @Option(names = "--check", paramLabel = "FILE", description = "Only check a recorded history.")
    @Nullable Path historyFile;
  }

  @ArgGroup Mode mode = new Mode();

  @Option(names = "--seed", paramLabel = "N", description = "The first seed; each schedule adds 1.")
  long firstSeed = 0;

  @Option(names = "--schedules", paramLabel = "N", description = "Each gets a new cluster.")
  int scheduleCount = 1;

  @Option(names = "--faults", paramLabel = "N", description = "The faults of each schedule.")
  int faultCount = 4;

  @Option(names = "--kinds", paramLabel = "KIND", split = ",", description = "The faults to use.")
  List<FaultKind> kinds = List.of(FaultKind.values());

  @Option(names = "--seconds", paramLabel = "N", description = "How long --url or --saturate runs.")
  int seconds = 60;

  @Option(
      names = "--saturate",
      description =
          "Inject no fault, but saturate this host's cores and the output directory's disk. Needs 4 GB there.")
  boolean saturatesHost;

  @Option(
      names = "--overlap",
      description =
          "Strike another node during each fault, and add a client whose updates and deletions last.")
  boolean overlapsFaults;

  @Option(
      names = "--result-cache",
      description = "Add clients that repeat queries with the result cache on.")
  boolean usesResultCache;

  @Option(
      names = "--retention-seconds",
      paramLabel = "N",
      description = "Set trivet.retention, and add clients that check AS OF, UNDROP and restores.",
      showDefaultValue = Visibility.NEVER)
  @Nullable Integer retentionSeconds;

  @Option(names = "--base-port", paramLabel = "N", description = "The first port of --profile.")
  int basePort = LocalCluster.DEFAULT_BASE_PORT;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Gets seed-N.jsonl, and keeps the nodes' files of each failed schedule.")
  Path outputDirectory = Path.of("fault-histories");

  @Override
  public Integer call() throws IOException {
    if (mode.historyFile != null) {
      return checkHistory(mode.historyFile) ? 0 : 1;
    }
    if (scheduleCount < 1 || faultCount < 0 || seconds < 0) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "--schedules must be at least 1, and --faults and --seconds at least 0");
    }
    if (saturatesHost && mode.profile == null) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, "--saturate needs --profile");
    }
    if (retentionSeconds != null) {
      DifferentialCommand.checkRange("--retention-seconds", retentionSeconds, 0, 3600);
      if (mode.url != null) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE,
            "--retention-seconds cannot be used with --url, because it would delete that cluster's retained rows");
      }
    }
    Files.createDirectories(outputDirectory);
    int failedCount = 0;
    for (int index = 0; index < scheduleCount; index++) {
      failedCount += runSchedule(firstSeed + index) ? 0 : 1;
    }
    System.out.printf("%d of %d schedules violate a promise%n", failedCount, scheduleCount);
    return failedCount == 0 ? 0 : 1;
  }

  private boolean runSchedule(long seed) throws IOException {
    FaultOptions options =
        new FaultOptions(
            usesResultCache,
            retentionSeconds == null ? null : Duration.ofSeconds(retentionSeconds));
    FaultRun run = new FaultRun(seed, outputDirectory.resolve("seed-" + seed + ".jsonl"), options);
    if (mode.url != null) {
      SqlUrl _ = SqlUrl.parse(mode.url);
      run.runClients(mode.url, Duration.ofSeconds(seconds));
      return checkHistory(run.historyFile());
    }
    Path directory = Files.createTempDirectory(outputDirectory, "seed-" + seed + "-");
    try (FaultTarget target = startTarget(directory.toAbsolutePath(), seed)) {
      if (saturatesHost) {
        run.runSaturated(target, directory, Duration.ofSeconds(seconds));
      } else if (overlapsFaults) {
        run.runOverlapping(target, kinds, faultCount);
      } else {
        run.runSchedule(target, kinds, faultCount);
      }
    }
    boolean passed = checkHistory(run.historyFile());
    if (passed) {
      Directories.deleteRecursively(directory);
      Directories.deleteRecursively(run.getBackupDirectory());
    }
    return passed;
  }

  private FaultTarget startTarget(Path directory, long seed) throws IOException {
    if (mode.profile == null) {
      return new InProcessTarget(directory, seed);
    }
    Profile profile = Profile.read(WorkloadDirectory.findProfile(mode.profile));
    if (profile.coordinatorCount() != 3 || profile.getWorkerCount() < 4) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "profile " + mode.profile + " must have 3 coordinators and at least 4 workers");
    }
    return new ProcessTarget(ManagedCluster.start(directory, profile, basePort));
  }

  private static boolean checkHistory(Path file) throws IOException {
    HistoryChecker.Report report = HistoryChecker.checkFile(file);
    System.out.println(file.getFileName() + ": " + report);
    report.violations().stream()
        .collect(groupingBy(Violation::promise, TreeMap::new, toList()))
        .forEach(
            (promise, violations) -> {
              System.out.printf("  %d violations of %s%n", violations.size(), promise);
              violations.stream()
                  .limit(MAX_PRINTED_VIOLATION_COUNT)
                  .forEach(violation -> System.out.println("    " + violation.description()));
            });
    return report.violations().isEmpty();
  }
}
