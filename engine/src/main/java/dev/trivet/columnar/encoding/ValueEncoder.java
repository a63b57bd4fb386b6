package dev.trivet.columnar.encoding;

/** The last step of a {@link LongEncoder}: one model, and the bits of each page's values. */
sealed interface ValueEncoder permits BinEncoder, RankEncoder {
  /** Selects the encoding and its model. Overwrites the values of NULL rows. */
  static ValueEncoder select(PagedLongs input, RadixSorter sorter) {
    ValueHistogram histogram =
        new ValueHistogram(input.values(), input.nulls(), input.getRowCount(), sorter);
    BinSelector bins = new BinSelector(histogram);
    RankEncoder ranks = RankEncoder.tryCreate(input, histogram, bins);
    return ranks == null ? new BinEncoder(input, histogram, bins) : ranks;
  }

  boolean hasNulls();

  void writeModel(ByteOutput output);

  /** Writes the page that has the rows from {@code start} up to {@code end}. */
  void writeValues(int start, int end, ByteOutput output);
}
