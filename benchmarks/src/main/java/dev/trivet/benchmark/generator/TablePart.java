package dev.trivet.benchmark.generator;

/** The rows that {@code generator} gives for {@code ids}. */
public record TablePart(TableGenerator generator, IdRange ids) {
  public long estimateRowCount() {
    return generator.estimateRowCount(ids);
  }
}
