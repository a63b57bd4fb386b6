package dev.trivet.storage.write;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;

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

  void write(ByteOutput output) {
    output.writeVarLong(bucket);
    output.writeVarLong(sequence);
    summary.write(output);
    output.writeVarLong(bytes.length);
    output.writeBytes(bytes, 0, bytes.length);
  }
}
