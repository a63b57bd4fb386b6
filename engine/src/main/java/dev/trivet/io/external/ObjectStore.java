package dev.trivet.io.external;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Named byte strings, such as {@code data/17/3}. Failures are UNDEFINED_FILE or IO_ERROR. A call
 * may block its carrier thread, and ends if that is interrupted, unless a file system has stalled.
 * Thread-safe.
 */
public interface ObjectStore {
  /** Writes the bytes of an object. It may close {@code output}. */
  interface Content {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Sets an object to the {@code length} bytes of {@code content}, atomically and durably. */
  void writeObject(String name, long length, Content content);

  default void writeObject(String name, long length, InputStream content) {
    writeObject(name, length, content::transferTo);
  }

  /** Makes a visible object durable. Its writer may have died within {@link #writeObject}. */
  void syncObject(String name);

  /** Returns the heap that {@link #writeObject} needs for {@code length} bytes. */
  long getWriteBufferBytes(long length);

  /** Begins an object whose name has no directory. The store's own directory must exist. */
  ObjectUpload beginUpload(String name);

  /** Returns the heap that an upload needs. */
  long getUploadBufferBytes();

  /** Makes an upload the object of its name, atomically and durably. */
  void publishUpload(ObjectUpload.Receipt receipt);

  /** Frees the unpublished uploads, of any process, whose names start with {@code namePrefix}. */
  default void discardUploads(String namePrefix) {
    discardUploads(namePrefix, "");
  }

  /** The same for those whose names also contain {@code nameInfix}. */
  void discardUploads(String namePrefix, String nameInfix);

  /** Returns {@code length} bytes, or fewer at the end of the object. */
  byte[] readRange(String name, long offset, int length);

  /** Returns nothing if the object does not exist. */
  OptionalLong findSize(String name);

  /**
   * Returns the sorted names, without {@code directory}, of any {@code maxCount} of its objects
   * that pass {@code filter}. The root is "". No other name is kept in memory.
   */
  List<String> listObjects(String directory, Predicate<String> filter, int maxCount);

  default List<String> listObjects(String directory) {
    return listObjects(directory, _ -> true, Integer.MAX_VALUE);
  }

  /** Deletes an object if it exists, durably. */
  void deleteObject(String name);
}
