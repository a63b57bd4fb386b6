package dev.trivet.columnar.encoding;

/** Encodes a column as one model and independently decodable pages. */
interface PageEncoder {
  /** Returns the estimated size of all pages. */
  double estimateBitCount();

  void writeModel(ByteOutput output);

  void writePage(int page, ByteOutput output);
}
