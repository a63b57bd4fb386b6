package dev.trivet.benchmark;

import dev.trivet.cluster.WorkloadDirectory;
import java.nio.file.Path;
import java.util.List;

/** The grocery chain's warehouse and queries, as the files in {@code workload} define them. */
public final class SiltmarkWorkload extends DirectoryWorkload {
  public static final String NAME = "siltmark";
  public static final long DEFAULT_SEED = 1;

  public SiltmarkWorkload(double scaleFactor, long seed) {
    this(scaleFactor, seed, WorkloadDirectory.findDirectory().resolve("queries"));
  }

  public SiltmarkWorkload(double scaleFactor, long seed, Path queryDirectory) {
    this(scaleFactor, seed, readQueries(queryDirectory));
  }

  public SiltmarkWorkload(double scaleFactor, long seed, List<Query> queries) {
    super(NAME, WorkloadDirectory.findDirectory(), scaleFactor, seed, queries);
  }
}
