package dev.trivet.benchmark.faults;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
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
  private static final int WRITER_COUNT = 8;
  private static final int BLOCK_BYTES = 1 << 20;

  /** A node's {@code fsync} may wait for the dirty pages of all the files. */
  private static final long FILE_BYTES = 512L << 20;

  /** Buffered writes need more CPU time than they get, so direct reads fill the device's queue. */
  private static final int READ_PASS_COUNT = 8;

  private static final int PAGE_BYTES = 4096;

  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private volatile boolean isClosed;

  HostSaturator(Path directory) {
    int threadCount = THREADS_PER_CORE * Runtime.getRuntime().availableProcessors();
    for (int index = 0; index < threadCount; index++) {
      repeatUntilClosed(() -> {});
    }
    for (int index = 0; index < WRITER_COUNT; index++) {
      Path file = directory.resolve("saturation-" + index);
      ByteBuffer block =
          ByteBuffer.allocateDirect(BLOCK_BYTES + PAGE_BYTES)
              .alignedSlice(PAGE_BYTES)
              .slice(0, BLOCK_BYTES);
      new SplittableRandom(index).longs(BLOCK_BYTES / Long.BYTES).forEach(block::putLong);
      repeatUntilClosed(() -> writeAndRead(file, block));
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

  private void writeAndRead(Path file, ByteBuffer block) {
    try (FileChannel writer = FileChannel.open(file, CREATE, WRITE);
        FileChannel reader = FileChannel.open(file, ExtendedOpenOption.DIRECT, DELETE_ON_CLOSE)) {
      while (writer.position() < FILE_BYTES && !isClosed) {
        writer.write(block.clear());
      }
      writer.force(true);
      for (long bytes = 0;
          bytes < READ_PASS_COUNT * FILE_BYTES && !isClosed;
          bytes += BLOCK_BYTES) {
        reader.read(block.clear(), bytes % FILE_BYTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot saturate the disk with " + file, e);
    }
  }
}
