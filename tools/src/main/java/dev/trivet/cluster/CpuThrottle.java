package dev.trivet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The process that gives a worker's cores their {@link CpuSpeeds}. One real-time thread for each
 * core spins for a part of every period, as a hypervisor's other guests would. So every thread of
 * the worker slows down, and its CPU time stays that of the full speed. It ends with the worker.
 */
public final class CpuThrottle {
  private static final List<String> REAL_TIME_PREFIX = List.of("chrt", "--fifo", "1");

  /** Shorter than a time slice of the worker, and long enough for the switches to cost under 1%. */
  private static final long PERIOD_NANOS = 2_000_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private CpuThrottle() {}

  /** Takes the arguments of {@link #createCommand}. */
  public static void main(String[] arguments) throws InterruptedException {
    long workerPid = Long.parseLong(arguments[0]);
    int workerIndex = Integer.parseInt(arguments[1]);
    CpuSpeeds speeds =
        new CpuSpeeds(
            Double.parseDouble(arguments[2]),
            Long.parseLong(arguments[3]),
            Long.parseLong(arguments[4]));
    for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
      Thread.ofPlatform().daemon().start(() -> occupyCore(speeds, workerIndex));
    }
    // A zombie is alive, but has no command.
    while (ProcessHandle.of(workerPid).flatMap(worker -> worker.info().command()).isPresent()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the command that slows every core on which it may run. */
  static List<String> createCommand(CpuSpeeds speeds, int workerIndex, long workerPid) {
    Stream<Object> javaCommand =
        Stream.of(
            JavaCommand.getJavaProgram(),
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-Xmx16m",
            "-cp",
            JavaCommand.joinPaths(JavaCommand.getServerClassPath()),
            CpuThrottle.class.getName(),
            workerPid,
            workerIndex,
            speeds.minimum(),
            speeds.intervalMillis(),
            speeds.seed());
    return Stream.concat(REAL_TIME_PREFIX.stream(), javaCommand.map(String::valueOf)).toList();
  }

  /** Throws if this user may not start real-time threads. */
  static void checkPermission() {
    List<String> command = Stream.concat(REAL_TIME_PREFIX.stream(), Stream.of("true")).toList();
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (Futures.await(process.onExit()).exitValue() != 0) {
        throw new TrivetException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "a profile with cpu_speeds needs real-time scheduling, so root or \"ulimit -r 1\": "
                + output.strip());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot run " + command, e);
    }
  }

  private static void occupyCore(CpuSpeeds speeds, int workerIndex) {
    while (true) {
      double speed = speeds.computeSpeed(workerIndex, System.currentTimeMillis());
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < (1 - speed) * PERIOD_NANOS) {
        Thread.onSpinWait();
      }
      LockSupport.parkNanos(PERIOD_NANOS - Math.floorMod(System.nanoTime(), PERIOD_NANOS));
    }
  }
}
