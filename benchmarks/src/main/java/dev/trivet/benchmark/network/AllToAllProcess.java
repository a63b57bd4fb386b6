package dev.trivet.benchmark.network;

import com.sun.management.OperatingSystemMXBean;
import dev.trivet.io.cpu.MachineTicks;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import tools.jackson.databind.json.JsonMapper;

/** One process of the benchmark, which sends to all others and reads from them on one thread. */
public final class AllToAllProcess {
  /** Round trips beyond this number replace random earlier ones. */
  private static final int MAX_SAMPLE_COUNT = 100_000;

  private static final int READ_BUFFER_BYTES = 256 << 10;

  /**
   * The measured interval of one process.
   *
   * @param sentBytes those of the blocks that were acknowledged
   * @param roundTripMillis the median, the 90th and 99th percentiles, and the maximum of a sample
   */
  record Result(
      double seconds,
      long sentBytes,
      long receivedBytes,
      double cpuSeconds,
      List<Double> roundTripMillis,
      MachineTicks machine) {}

  private final AllToAllOptions options;
  private final List<BlockStream> streams = new ArrayList<>();
  private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(READ_BUFFER_BYTES);
  private final long[] roundTripNanos = new long[MAX_SAMPLE_COUNT];
  private final Random random = new Random(1);
  private long acknowledgedCount;
  private long nextBlockNanos;
  private int nextStreamIndex;

  private AllToAllProcess(AllToAllOptions options) {
    this.options = options;
  }

  /** Takes the JSON of the options and the process index, and prints that of the result. */
  public static void main(String[] arguments) {
    JsonMapper json = JsonMapper.shared();
    var process = new AllToAllProcess(json.readValue(arguments[0], AllToAllOptions.class));
    try (Selector selector = Selector.open()) {
      process.openStreams(Integer.parseInt(arguments[1]), selector);
      System.out.println(json.writeValueAsString(process.measureTraffic(selector)));
    } catch (IOException e) {
      System.err.println("process " + arguments[1] + ": " + e);
      System.exit(1);
    }
  }

  private void openStreams(int processIndex, Selector selector) throws IOException {
    byte[] bytes = new byte[options.blockBytes()];
    random.nextBytes(bytes);
    ByteBuffer block = ByteBuffer.allocateDirect(bytes.length).put(bytes).flip();
    for (SocketChannel channel : new SocketMesh(options, processIndex).connectAll().values()) {
      streams.add(new BlockStream(channel, selector, block, this::recordRoundTrip));
      streams.getLast().getKey().attach(streams.getLast());
    }
    nextStreamIndex = processIndex % streams.size();
  }

  private Result measureTraffic(Selector selector) throws IOException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    exchangeBlocks(selector, options.warmupSeconds());
    acknowledgedCount = 0;
    long startBlockCount = countReceivedBlocks();
    MachineTicks startTicks = MachineTicks.readTicks();
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    exchangeBlocks(selector, options.measuredSeconds());
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = (system.getProcessCpuTime() - startCpuNanos) / 1e9;
    Result result =
        new Result(
            seconds,
            acknowledgedCount * options.blockBytes(),
            (countReceivedBlocks() - startBlockCount) * options.blockBytes(),
            cpuSeconds,
            computePercentiles(),
            MachineTicks.readTicks().subtract(startTicks));
    closeStreams(selector);
    return result;
  }

  private void exchangeBlocks(Selector selector, double seconds) throws IOException {
    nextBlockNanos = System.nanoTime();
    long endNanos = nextBlockNanos + (long) (seconds * 1e9);
    while (System.nanoTime() - endNanos < 0) {
      sendBlocks();
      long pauseMillis = (nextBlockNanos - System.nanoTime()) / 1_000_000;
      serveSockets(selector, Math.clamp(pauseMillis, 1, 100));
    }
  }

  /** Gives a block to each stream in turn, as far as their windows and the rate allow. */
  private void sendBlocks() throws IOException {
    long intervalNanos =
        options.bytesPerSecond() == 0
            ? 0
            : (long) (1e9 * options.blockBytes() / options.bytesPerSecond());
    long nowNanos = System.nanoTime();
    for (int fullCount = 0; fullCount < streams.size() && nextBlockNanos - nowNanos <= 0; ) {
      BlockStream stream = streams.get(nextStreamIndex);
      nextStreamIndex = (nextStreamIndex + 1) % streams.size();
      if (stream.getInFlightCount() < options.window()) {
        stream.queueBlock();
        stream.writeFrames();
        nextBlockNanos += intervalNanos;
        fullCount = 0;
      } else {
        fullCount++;
      }
    }
  }

  private void closeStreams(Selector selector) throws IOException {
    long deadlineNanos = System.nanoTime() + (long) (options.timeoutSeconds() * 1e9);
    while (!streams.isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(streams.size() + " peers did not finish within the timeout");
      }
      for (BlockStream stream : streams) {
        stream.queueEndIfIdle();
        stream.writeFrames();
      }
      serveSockets(selector, 10);
      streams.removeIf(stream -> !stream.getKey().isValid());
    }
  }

  private void serveSockets(Selector selector, long timeoutMillis) throws IOException {
    selector.select(timeoutMillis);
    for (SelectionKey key : selector.selectedKeys()) {
      BlockStream stream = (BlockStream) key.attachment();
      if (key.isReadable()) {
        stream.readFrames(readBuffer);
      }
      stream.writeFrames();
    }
    selector.selectedKeys().clear();
  }

  private void recordRoundTrip(long nanos) {
    long index =
        acknowledgedCount < MAX_SAMPLE_COUNT
            ? acknowledgedCount
            : random.nextLong(acknowledgedCount + 1);
    if (index < MAX_SAMPLE_COUNT) {
      roundTripNanos[(int) index] = nanos;
    }
    acknowledgedCount++;
  }

  private List<Double> computePercentiles() {
    long[] sorted =
        Arrays.copyOf(roundTripNanos, Math.clamp(acknowledgedCount, 1, MAX_SAMPLE_COUNT));
    Arrays.sort(sorted);
    return List.of(0.5, 0.9, 0.99, 1.0).stream()
        .map(fraction -> sorted[(int) Math.ceil(fraction * sorted.length) - 1] / 1e6)
        .toList();
  }

  private long countReceivedBlocks() {
    return streams.stream().mapToLong(BlockStream::getReceivedBlockCount).sum();
  }
}
