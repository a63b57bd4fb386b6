package dev.trivet.benchmark.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.random.RandomGenerator;

/** A silent change to a file that a running node may have open. */
public enum FileCorruption {
  INVERT_BYTE,
  ZERO_SECTOR,
  /** The file's first sector is also written at another position. */
  MISDIRECT_SECTOR,
  TRUNCATE;

  private static final int SECTOR_BYTES = 512;

  /** Corrupts {@code file} at a random position. Returns false if it is empty or was deleted. */
  public boolean corruptFile(Path file, RandomGenerator random) {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long size = channel.size();
      long position = (long) (random.nextDouble() * size);
      if (size == 0) {
        return false;
      }
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(SECTOR_BYTES, size - position));
      switch (this) {
        case INVERT_BYTE -> {
          channel.read(buffer.limit(1), position);
          channel.write(buffer.put(0, (byte) ~buffer.get(0)).flip(), position);
        }
        case ZERO_SECTOR -> channel.write(buffer, position);
        case MISDIRECT_SECTOR -> {
          channel.read(buffer, 0);
          channel.write(buffer.flip(), position);
        }
        case TRUNCATE -> channel.truncate(position);
      }
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot corrupt " + file, e);
    }
  }
}
