package dev.trivet.benchmark.generator;

/** The buckets from {@code start} to before {@code end}, of {@code bucketCount} in all. */
record BucketRange(int start, int end, int bucketCount) {
  static final BucketRange ALL = new BucketRange(0, 1, 1);

  double getFraction() {
    return (double) (end - start) / bucketCount;
  }
}
