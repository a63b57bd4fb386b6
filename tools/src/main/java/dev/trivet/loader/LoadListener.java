package dev.trivet.loader;

/** Receives the progress of a load, from several threads. */
public interface LoadListener {
  LoadListener NONE = new LoadListener() {};

  /** Begins the download or the reading of input with {@code totalBytes}. */
  default void reportTotal(long totalBytes) {}

  /** Reports that {@code sizeBytes} more of the input have been read. */
  default void reportProgress(long sizeBytes) {}

  /** Reports input that was not loaded, such as title rows. */
  default void reportNotice(String message) {}
}
