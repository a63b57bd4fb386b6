package dev.trivet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.trivet.io.cpu.KernelTimeSlice;
import dev.trivet.node.CrashMarker;
import dev.trivet.node.NodeConfig;
import dev.trivet.server.Coordinator;
import dev.trivet.worker.Worker;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The command line of a node's JVM. journal/jvm-options.md has the measurements behind it. */
public final class JavaCommand {
  private static final String DIRECTIVES_FILE_NAME = "compiler-directives.json";
  private static final Path BENCHMARK_LIBRARY_DIRECTORY = Path.of("lib", "benchmarks");
  private static final long MEGABYTE = 1 << 20;

  private static final long COORDINATOR_BASE_HEAP_BYTES = 2048 * MEGABYTE;

  /**
   * By default, code that runs once per query is interpreted for the first 200 queries. A worker
   * with one lane has no core to spare for compiling it earlier.
   */
  private static final List<String> EARLY_COMPILATION_OPTIONS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=1",
          "-XX:Tier0BackedgeNotifyFreqLog=6",
          "-XX:Tier3InvocationThreshold=4",
          "-XX:Tier3MinInvocationThreshold=2",
          "-XX:Tier3CompileThreshold=100",
          "-XX:Tier3LoadFeedback=1000");

  private JavaCommand() {}

  /** Returns the command that runs the node of {@code configFile}. */
  public static List<String> create(Path configFile) {
    return create(configFile, List.of());
  }

  /** Returns options that cut a worker's compile time to a quarter, for a host that runs many. */
  static List<String> createSharedHostOptions(Path directory) {
    Path directivesFile = directory.resolve(DIRECTIVES_FILE_NAME);
    ClusterDirectory.writeFile(
        directivesFile, readResource(JavaCommand.class, DIRECTIVES_FILE_NAME));
    return List.of(
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:CompilerDirectivesFile=" + directivesFile,
        // The default of 3 ms is too short to repay filling the caches of a shared core.
        "-D" + KernelTimeSlice.MILLIS_PROPERTY + "=10",
        // By default a thread of each idle JVM wakes four times a second.
        "-XX:AsyncDeflationInterval=10000",

        // A kernel returns after one batch, so on-stack replacement only compiles it twice.
        "-XX:Tier4BackEdgeThreshold=400000");
  }

  static List<String> create(Path configFile, List<String> extraOptions) {
    NodeConfig config = NodeConfig.read(configFile);
    boolean isCoordinator = config.coordinatorOptions() != null;
    List<String> command = new ArrayList<>();
    command.add(getJavaProgram());
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            // Plans are planned and decoded recursively.
            "-Xss8m",
            "-Dorg.slf4j.simpleLogger.log.dev.trivet.session.monitoring.QueryLog=info",
            "-Dorg.slf4j.simpleLogger.showDateTime=true",
            "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
            "-Dorg.slf4j.simpleLogger.showShortLogName=true",
            "-Dio.netty.leakDetection.level=disabled",
            // Kernels are small loops, so deeper inlining only delays their compilation.
            "-XX:FreqInlineSize=70",
            "-XX:MaxInlineLevel=6",
            "-XX:InlineSmallCode=700"));
    if (isCoordinator || config.laneCount() > 1) {
      command.addAll(EARLY_COMPILATION_OPTIONS);
    }
    command.addAll(isCoordinator ? getCoordinatorOptions(config) : getWorkerOptions(config));
    command.addAll(extraOptions);
    String variable = isCoordinator ? "TRIVET_COORDINATOR_OPTIONS" : "TRIVET_WORKER_OPTIONS";
    Stream.of(System.getenv().getOrDefault(variable, "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.add("-cp");
    command.add(joinPaths(isCoordinator ? getServerClassPath() : getWorkerClassPath()));
    command.add((isCoordinator ? Coordinator.class : Worker.class).getName());
    command.add(configFile.toAbsolutePath().toString());
    return command;
  }

  static String getJavaProgram() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  private static List<String> getCoordinatorOptions(NodeConfig config) {
    return List.of(
        "-XX:+UseG1GC",
        "-Xms512m",
        "-XX:MetaspaceSize=256m",
        "-Xmx" + (COORDINATOR_BASE_HEAP_BYTES + config.memoryBytes() * 3 / 2) / MEGABYTE + "m",
        "-XX:ActiveProcessorCount=" + Math.max(2, 2 * config.laneCount()));
  }

  /** With default options each JVM would size about 100 threads for the whole host. */
  private static List<String> getWorkerOptions(NodeConfig config) {
    int laneCount = config.laneCount();
    WorkerHeap heap = new WorkerHeap(config.memoryBytes(), laneCount);
    List<String> options = new ArrayList<>(heap.getSizeOptions());
    options.addAll(heap.getCollectorOptions());
    options.addAll(new CrashMarker(config.dataDirectories()).getJvmOptions());
    options.add("-XX:-UsePerfData");
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, laneCount));
    options.add("-Djdk.virtualThreadScheduler.parallelism=" + laneCount);
    return options;
  }

  /** Returns this JVM's class path without the benchmarks and their libraries. */
  static Stream<Path> getServerClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .filter(entry -> !entry.resolveSibling("").endsWith(BENCHMARK_LIBRARY_DIRECTORY));
  }

  /** Returns the engine module and the libraries that its build lists. */
  static Stream<Path> getWorkerClassPath() {
    Set<String> libraryNames =
        Stream.of(readResource(Worker.class, "libraries.txt").strip().split(File.pathSeparator))
            .map(entry -> getArtifactName(Path.of(entry)))
            .collect(Collectors.toSet());
    String engine = Worker.class.getProtectionDomain().getCodeSource().getLocation().toString();
    return Stream.concat(
        Stream.of(Path.of(URI.create(engine))),
        getServerClassPath().filter(entry -> libraryNames.contains(getArtifactName(entry))));
  }

  static String readResource(Class<?> owner, String name) {
    try (InputStream contents = requireNonNull(owner.getResourceAsStream(name), name)) {
      return new String(contents.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read resource " + name, e);
    }
  }

  /** Drops the version, which Maven resolves separately for each module. */
  private static String getArtifactName(Path jar) {
    return String.valueOf(jar.getFileName()).replaceFirst("-\\d.*", "");
  }

  static String joinPaths(Stream<Path> paths) {
    return paths.map(Path::toString).collect(Collectors.joining(File.pathSeparator));
  }
}
