package dev.trivet.benchmark.faults;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.trivet.io.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Keeps every core and one real disk of this host busy, outside any node, until it is closed. */
final class HostSaturator implements AutoCloseable {
  private static final int THREADS_PER_CORE = 4;

  private static final int BLOCK_BYTES = 1 << 20;

  /** A node's {@code fsync} may wait for the dirty pages of the large files. */
  private static final int LARGE_FILE_COUNT = 4;

  private static final long LARGE_FILE_BYTES = 768L << 20;

  /** The small files' syncs keep the device's queue full while the large ones are only cached. */
  private static final int SMALL_FILE_COUNT = 32;

  private static final long SMALL_FILE_BYTES = 4L << 20;

  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private final byte[] block = new byte[BLOCK_BYTES];
  private volatile boolean isClosed;

  HostSaturator(Path directory) {
    new SplittableRandom(0).nextBytes(block);
    int threadCount = THREADS_PER_CORE * Runtime.getRuntime().availableProcessors();
    for (int index = 0; index < threadCount; index++) {
      repeatUntilClosed(() -> {});
    }
    for (int index = 0; index < LARGE_FILE_COUNT + SMALL_FILE_COUNT; index++) {
      Path file = directory.resolve("saturation-" + index);
      long fileBytes = index < LARGE_FILE_COUNT ? LARGE_FILE_BYTES : SMALL_FILE_BYTES;
      repeatUntilClosed(() -> writeAndSync(file, fileBytes));
    }
  }

  /** Throws if a writer has failed, since the disk was then not saturated. */
  @Override
  public void close() {
    isClosed = true;
    Futures.awaitAll(tasks);
  }

  private void repeatUntilClosed(Runnable step) {
    Runnable loop =
        () -> {
          while (!isClosed) {
            step.run();
          }
        };
    tasks.add(CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon()::start));
  }

  private void writeAndSync(Path file, long fileBytes) {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE, DELETE_ON_CLOSE)) {
      while (channel.position() < fileBytes && !isClosed) {
        channel.write(ByteBuffer.wrap(block));
      }
      channel.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot saturate the disk with " + file, e);
    }
  }
}
