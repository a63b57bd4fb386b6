package dev.trivet.benchmark.network;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Opens one connection between each pair of processes: the later one dials the earlier one. */
final class SocketMesh {
  private static final long RETRY_INTERVAL_NANOS = 100_000_000;

  private final AllToAllOptions options;
  private final int processIndex;
  private final long deadlineNanos;
  private final SortedMap<Integer, SocketChannel> channels = new TreeMap<>();

  SocketMesh(AllToAllOptions options, int processIndex) {
    this.options = options;
    this.processIndex = processIndex;
    deadlineNanos = System.nanoTime() + (long) (options.timeoutSeconds() * 1e9);
  }

  /** Returns the connections by process index, once every process has all of its own. */
  SortedMap<Integer, SocketChannel> connectAll() throws IOException {
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server.bind(findListenAddress(), options.getProcessCount());
      for (int peer = 0; peer < processIndex; peer++) {
        channels.put(peer, dialPeer(peer));
      }
      while (channels.size() < options.getProcessCount() - 1) {
        acceptPeer(server);
      }
    }
    for (SocketChannel channel : channels.values()) {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      writeInts(channel, processIndex);
    }
    for (SocketChannel channel : channels.values()) {
      var _ = readInt(channel);
    }
    return channels;
  }

  /** A machine's own name often resolves to a loopback address, which its peers cannot reach. */
  private InetSocketAddress findListenAddress() throws IOException {
    boolean isLocalRun = true;
    for (int index = 0; index < options.getProcessCount(); index++) {
      InetSocketAddress address = options.resolveAddress(index);
      if (address.isUnresolved()) {
        throw new IOException("cannot resolve the host \"" + address.getHostString() + "\"");
      }
      isLocalRun &= address.getAddress().isLoopbackAddress();
    }
    InetSocketAddress own = options.resolveAddress(processIndex);
    return isLocalRun ? own : new InetSocketAddress(own.getPort());
  }

  private SocketChannel dialPeer(int peer) throws IOException {
    while (true) {
      SocketChannel channel = SocketChannel.open();
      try {
        channel.socket().connect(options.resolveAddress(peer), getRemainingMillis());
        writeInts(channel, processIndex, options.getProcessCount(), options.blockBytes());
        return channel;
      } catch (IOException e) {
        channel.close();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("cannot connect to " + options.resolveAddress(peer) + ": " + e, e);
        }
        LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
      }
    }
  }

  private void acceptPeer(ServerSocketChannel server) throws IOException {
    server.socket().setSoTimeout(getRemainingMillis());
    SocketChannel channel;
    try {
      channel = server.socket().accept().getChannel();
    } catch (SocketTimeoutException e) {
      throw new IOException(
          "no connection within the timeout from the processes "
              + IntStream.range(processIndex + 1, options.getProcessCount())
                  .filter(peer -> !channels.containsKey(peer))
                  .boxed()
                  .toList(),
          e);
    }
    int peer = readInt(channel);
    if (readInt(channel) != options.getProcessCount()
        || readInt(channel) != options.blockBytes()
        || channels.put(peer, channel) != null) {
      throw new IOException(
          "process %d was started twice, or with another process count or block size"
              .formatted(peer));
    }
  }

  private int readInt(SocketChannel channel) throws IOException {
    channel.socket().setSoTimeout(getRemainingMillis());
    return new DataInputStream(channel.socket().getInputStream()).readInt();
  }

  private static void writeInts(SocketChannel channel, int... values) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Integer.BYTES);
    buffer.asIntBuffer().put(values);
    channel.write(buffer);
  }

  /** A timeout of 0 would mean none. */
  private int getRemainingMillis() {
    return Math.clamp((deadlineNanos - System.nanoTime()) / 1_000_000, 1, Integer.MAX_VALUE);
  }
}
