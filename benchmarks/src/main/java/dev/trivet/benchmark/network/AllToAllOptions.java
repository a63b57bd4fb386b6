package dev.trivet.benchmark.network;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * The traffic of one run, which all processes must agree on.
 *
 * @param window the blocks that may be unacknowledged between one sender and one receiver
 * @param bytesPerSecond the most that a process sends, or 0 for no limit
 * @param timeoutSeconds for the peers to connect, and to acknowledge the last blocks
 */
public record AllToAllOptions(
    List<String> hosts,
    int processesPerHost,
    int basePort,
    int blockBytes,
    int window,
    long bytesPerSecond,
    double warmupSeconds,
    double measuredSeconds,
    double timeoutSeconds) {
  public int getProcessCount() {
    return hosts.size() * processesPerHost;
  }

  /** Each process has a port of its own, so that a host may be listed twice. */
  InetSocketAddress resolveAddress(int processIndex) {
    return new InetSocketAddress(
        hosts.get(processIndex / processesPerHost), basePort + processIndex);
  }
}
