package dev.trivet.io.disk;

import dev.trivet.io.IoAccount;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.InputStream;
import java.io.OutputStream;

/** Buffered streams over a {@link DiskFile}. Closing one leaves the file open. */
public final class DiskStreams {
  private static final int BUFFER_BYTES = 256 << 10;

  private DiskStreams() {}

  /** Returns a stream that reads {@code file} from its start. */
  public static InputStream openInput(DiskFile file, IoAccount account) {
    InputStream unbuffered =
        new InputStream() {
          private long position;

          @Override
          public int read() {
            byte[] single = new byte[1];
            return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
          }

          @Override
          public int read(byte[] destination, int offset, int length) {
            int readLength = (int) Math.min(length, file.getSize() - position);
            if (readLength == 0) {
              return length == 0 ? 0 : -1;
            }
            byte[] data = file.read(position, readLength, account);
            System.arraycopy(data, 0, destination, offset, readLength);
            position += readLength;
            return readLength;
          }
        };
    return new BufferedInputStream(unbuffered, BUFFER_BYTES);
  }

  /** Returns a stream that appends to {@code file}. */
  public static OutputStream openOutput(DiskFile file, IoAccount account) {
    OutputStream unbuffered =
        new OutputStream() {
          @Override
          public void write(int value) {
            file.append(new byte[] {(byte) value}, account);
          }

          @Override
          public void write(byte[] data, int offset, int length) {
            file.append(data, offset, length, account);
          }
        };
    return new BufferedOutputStream(unbuffered, BUFFER_BYTES);
  }
}
