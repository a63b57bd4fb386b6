package dev.trivet.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Finds ports for the small clusters of real processes that tests start. */
public final class FreePorts {
  /** Enough for a {@link ClusterLayout} with 20 workers. */
  private static final int RANGE_PORT_COUNT = 120;

  /** All ranges lie below the ephemeral ports, which any outgoing connection may take. */
  private static final int FIRST_PORT = 10_000;

  private static final int RANGE_COUNT = 180;

  /** The distance between the first ranges of one build's test JVMs. */
  private static final int RANGES_PER_FORK = 43;

  /** Starts at the fork number, or the process id, so that JVMs rarely probe the same range. */
  private static final AtomicLong NEXT_RANGE =
      new AtomicLong(
          RANGES_PER_FORK
              * Long.parseLong(
                  System.getProperty("forkNumber", Long.toString(ProcessHandle.current().pid()))));

  private FreePorts() {}

  /** Returns the first port of a range in which every port can be bound. */
  public static int findBasePort() {
    for (int attempt = 0; attempt < RANGE_COUNT; attempt++) {
      int basePort =
          FIRST_PORT + Math.floorMod(NEXT_RANGE.getAndIncrement(), RANGE_COUNT) * RANGE_PORT_COUNT;
      if (IntStream.range(basePort, basePort + RANGE_PORT_COUNT).allMatch(FreePorts::isPortFree)) {
        return basePort;
      }
    }
    throw new IllegalStateException("found no range of " + RANGE_PORT_COUNT + " free ports");
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
