package dev.trivet.io.external;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * An object of unknown length that one thread writes. No reader sees it until some process calls
 * {@link ObjectStore#publishUpload}.
 */
public interface ObjectUpload {
  /** A complete and durable upload. {@code partTags} has S3's entity tag of each part. */
  record Receipt(String name, String uploadId, List<String> partTags) {}

  /** Consumes {@code content}. */
  void appendBytes(ByteBuffer content);

  Receipt finishUpload();

  /** Frees the content of an unfinished upload. */
  void abortUpload();
}
