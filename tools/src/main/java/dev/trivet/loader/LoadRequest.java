package dev.trivet.loader;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One atomic load.
 *
 * @param table the name as SQL writes it: folded to lower case unless it is in double quotes
 * @param paths files, and directories that stand for the files below them
 * @param label if a load with this label is already committed, nothing is loaded
 * @param createTable whether a missing table is created from the files' columns
 * @param replaceRows whether the commit also deletes the table's earlier rows
 */
public record LoadRequest(
    String url,
    String table,
    List<Path> paths,
    @Nullable String label,
    boolean createTable,
    FileOptions options,
    int threadCount,
    boolean replaceRows) {
  /** Creates a request that keeps the table's rows. */
  public LoadRequest(
      String url,
      String table,
      List<Path> paths,
      @Nullable String label,
      boolean createTable,
      FileOptions options,
      int threadCount) {
    this(url, table, paths, label, createTable, options, threadCount, false);
  }

  public static LoadRequest of(String url, String table, List<Path> paths) {
    return new LoadRequest(
        url, table, paths, null, false, FileOptions.DEFAULT, getDefaultThreadCount());
  }

  LoadRequest withPaths(List<Path> newPaths) {
    return new LoadRequest(
        url, table, newPaths, label, createTable, options, threadCount, replaceRows);
  }

  /** Returns one thread per core. A load uses fewer if the heap does not hold their buffers. */
  public static int getDefaultThreadCount() {
    return Runtime.getRuntime().availableProcessors();
  }
}
