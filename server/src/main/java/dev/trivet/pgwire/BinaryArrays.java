package dev.trivet.pgwire;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.ValueCodec;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.pgcatalog.PgType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.result.RowFormat;
import dev.trivet.sql.binder.ArrayLiteralParser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** Converts the array results of catalog queries, which are text, to the protocol's binary form. */
final class BinaryArrays {
  private BinaryArrays() {}

  /** Returns {@code batch} with the bytes to send in each array column of binary format. */
  static Batch encodeColumns(RowFormat format, Batch batch) {
    Vector[] vectors = batch.columns().clone();
    for (int column = 0; column < format.columns().size(); column++) {
      PgType elementType = format.columns().get(column).elementType();
      if (elementType != null && format.binary()[column]) {
        ByteStringVector texts = (ByteStringVector) vectors[column];
        VectorBuilder builder = VectorBuilder.create(DataType.TEXT);
        for (int row = 0; row < batch.rowCount(); row++) {
          Bytes value =
              texts.isNull(row)
                  ? null
                  : encodeArray(
                      new String(texts.copyValue(row), StandardCharsets.UTF_8),
                      elementType,
                      format.columns().get(column).isVector(),
                      format.zone());
          builder.appendRows(
              Constants.toVector(new Constant(DataType.TEXT, null, value)), new int[1], 0, 1);
        }
        vectors[column] = builder.build();
      }
    }
    return new Batch(batch.rowCount(), vectors);
  }

  private static Bytes encodeArray(String text, PgType elementType, boolean isVector, ZoneId zone) {
    List<Constant> elements = new ArrayList<>();
    new ArrayLiteralParser(isVector ? "{" + text.replace(' ', ',') + "}" : text, 0)
        .parseElements(elements::add);
    int hasNull = elements.stream().anyMatch(Constant::isNull) ? 1 : 0;
    // The header ends with the length and the lower bound of the only dimension.
    ByteBuf output =
        Unpooled.buffer()
            .writeInt(1)
            .writeInt(hasNull)
            .writeInt(elementType.getOid())
            .writeInt(elements.size())
            .writeInt(isVector ? 0 : 1);
    TextFormat elementFormat = new TextFormat(elementType.getDataType(), zone);
    ValueCodec codec = new ValueCodec(elementFormat, true);
    for (Constant element : elements) {
      Constant value =
          element.bytesValue() == null
              ? Constant.ofNull(elementFormat.type())
              : elementFormat.parse(element.bytesValue().toString());
      codec.writeField(Constants.toVector(value), 0, output);
    }
    return new Bytes(ByteBufUtil.getBytes(output));
  }
}
