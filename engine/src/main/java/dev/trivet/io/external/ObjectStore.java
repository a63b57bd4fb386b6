package dev.trivet.io.external;

import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;

/**
 * Named byte strings, such as {@code data/17/3}. Failures are UNDEFINED_FILE or IO_ERROR. A call
 * may block its carrier thread. Thread-safe.
 */
public interface ObjectStore {
  /** Sets an object to the {@code length} bytes of {@code content}, atomically and durably. */
  void writeObject(String name, long length, InputStream content);

  /** Returns the heap that {@link #writeObject} needs for {@code length} bytes. */
  long getWriteBufferBytes(long length);

  /** Begins an object whose name has no directory. The store's own directory must exist. */
  ObjectUpload beginUpload(String name);

  /** Returns the heap that an upload needs. */
  long getUploadBufferBytes();

  /** Makes an upload the object of its name, atomically and durably. */
  void publishUpload(ObjectUpload.Receipt receipt);

  /** Frees the unpublished uploads, of any process, whose names start with {@code namePrefix}. */
  void discardUploads(String namePrefix);

  /** Returns {@code length} bytes, or fewer at the end of the object. */
  byte[] readRange(String name, long offset, int length);

  /** Returns nothing if the object does not exist. */
  OptionalLong findSize(String name);

  /** Returns the sorted names, without {@code directory}, of its objects. The root is "". */
  List<String> listObjects(String directory);

  /** Deletes an object if it exists. */
  void deleteObject(String name);
}
