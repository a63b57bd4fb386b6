package dev.trivet.storage.write;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A {@code BatchCodec} batch in the payload of a message.
 *
 * @param sequence increases with each batch of its writer, and orders them alike on all replicas
 */
public record BatchEntry(int bucket, int sequence, BatchSummary summary, byte[] bytes) {
  static BatchEntry read(ByteInput input) {
    return new BatchEntry(
        input.readVarInt(),
        input.readVarInt(),
        BatchSummary.read(input),
        input.readBytes(input.readVarInt()));
  }

  /** Returns a payload of {@code entries}, for which it copies their batches only once. */
  static byte[] encodeEntries(List<BatchEntry> entries) {
    ByteOutput headers = new ByteOutput();
    int[] headerEnds = new int[entries.size() + 1];
    int batchBytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      entries.get(i).writeHeader(headers);
      headerEnds[i + 1] = headers.getSize();
      batchBytes += entries.get(i).bytes.length;
    }
    ByteBuffer payload = ByteBuffer.wrap(HeapAccount.allocateBytes(headers.getSize() + batchBytes));
    for (int i = 0; i < entries.size(); i++) {
      payload.put(headers.getData(), headerEnds[i], headerEnds[i + 1] - headerEnds[i]);
      payload.put(entries.get(i).bytes);
    }
    return payload.array();
  }

  void write(ByteOutput output) {
    writeHeader(output);
    output.writeBytes(bytes, 0, bytes.length);
  }

  private void writeHeader(ByteOutput output) {
    output.writeVarLong(bucket);
    output.writeVarLong(sequence);
    summary.write(output);
    output.writeVarLong(bytes.length);
  }
}
