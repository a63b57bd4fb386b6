package dev.trivet.pgwire;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.BinaryArray;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.result.RowFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;

/** Converts {@code int2vector} results, which are text, to the protocol's binary form. */
final class BinaryVectors {
  private BinaryVectors() {}

  /** Returns {@code batch} with the bytes to send in each vector column of binary format. */
  static Batch encodeColumns(RowFormat format, Batch batch) {
    Vector[] vectors = batch.columns().clone();
    for (int column = 0; column < format.columns().size(); column++) {
      if (format.columns().get(column).isVector() && format.binary()[column]) {
        ByteStringVector texts = (ByteStringVector) vectors[column];
        VectorBuilder builder = VectorBuilder.create(DataType.TEXT);
        for (int row = 0; row < batch.rowCount(); row++) {
          Bytes value =
              texts.isNull(row)
                  ? null
                  : encodeVector(
                      new String(texts.copyValue(row), StandardCharsets.UTF_8), format.zone());
          builder.appendRows(
              Constants.toVector(new Constant(DataType.TEXT, null, value)), new int[1], 0, 1);
        }
        vectors[column] = builder.build();
      }
    }
    return new Batch(batch.rowCount(), vectors);
  }

  private static Bytes encodeVector(String text, ZoneId zone) {
    DataType type = DataType.arrayOf(DataType.SMALLINT);
    Constant array = new TextFormat(type, zone).parse("{" + text.replace(' ', ',') + "}");
    ByteBuf output = Unpooled.buffer();
    BinaryArray.writeArray(type, Constants.toVector(array), 0, 0, output);
    return new Bytes(ByteBufUtil.getBytes(output));
  }
}
