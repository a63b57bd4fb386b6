package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ErrorDetail;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.ValueCodec;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.pgcatalog.PgType;
import dev.trivet.session.StaleStatementException;
import dev.trivet.session.TransactionStatus;
import dev.trivet.session.result.Client;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.session.result.RowFormat;
import dev.trivet.sql.SqlException;
import io.netty.buffer.ByteBuf;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes the server's messages. Used only by the connection's thread. */
final class MessageWriter implements Client {
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final String SUCCESSFUL_COMPLETION = "00000";

  private final MessageBuffer output;
  private final MessageQueue input;

  MessageWriter(MessageBuffer output, MessageQueue input) {
    this.output = output;
    this.input = input;
  }

  void sendSaslMechanism(String mechanism) {
    sendAuthentication(AUTHENTICATION_SASL, mechanism + "\0\0");
    flush();
  }

  void sendSaslChallenge(String challenge) {
    sendAuthentication(AUTHENTICATION_SASL_CONTINUE, challenge);
    flush();
  }

  void sendSaslSuccess(String signature) {
    sendAuthentication(AUTHENTICATION_SASL_FINAL, signature);
    sendAuthentication(AUTHENTICATION_OK, "");
  }

  /** Tells a client that asked for more that the server speaks 3.0, without protocol options. */
  void sendNegotiateProtocolVersion(List<String> unknownOptions) {
    output.beginMessage('v').writeInt(3 << 16).writeInt(unknownOptions.size());
    unknownOptions.forEach(output::writeString);
    output.endMessage();
  }

  void sendBackendKeyData(int processId, int secretKey) {
    output.beginMessage('K').writeInt(processId).writeInt(secretKey);
    output.endMessage();
  }

  void sendParameterStatus(String name, String value) {
    output.beginMessage('S');
    output.writeString(name);
    output.writeString(value);
    output.endMessage();
  }

  void sendReadyForQuery(TransactionStatus status) {
    char code =
        switch (status) {
          case IDLE -> 'I';
          case IN_BLOCK -> 'T';
          case FAILED -> 'E';
        };
    output.beginMessage('Z').writeByte(code);
    output.endMessage();
    flush();
  }

  void sendParseComplete() {
    sendEmptyMessage('1');
  }

  void sendBindComplete() {
    sendEmptyMessage('2');
  }

  void sendCloseComplete() {
    sendEmptyMessage('3');
  }

  void sendNoData() {
    sendEmptyMessage('n');
  }

  void sendParameterDescription(List<ParameterType> types) {
    ByteBuf body = output.beginMessage('t').writeShort(types.size());
    types.forEach(type -> body.writeInt(type.getOid()));
    output.endMessage();
  }

  /** Sends an error whose {@code severity} is ERROR, or FATAL if the connection then closes. */
  void sendError(String severity, TrivetException error) {
    List<String> fields = new ArrayList<>();
    if (error instanceof SqlException located && located.getPosition() > 0) {
      fields.add("P" + located.getPosition());
    }
    if (error.getDetail() instanceof ErrorDetail.ConstraintViolation violation) {
      if (violation.rowDescription() != null) {
        fields.add("D" + violation.rowDescription());
      }
      fields.add("s" + violation.schemaName());
      fields.add("t" + violation.tableName());
      fields.add("n" + violation.constraintName());
    }
    if (error instanceof StaleStatementException) {
      // Drivers prepare the statement again only if the error names this routine of PostgreSQL.
      fields.add("RRevalidateCachedQuery");
    }
    sendReport('E', severity, error.getSqlState().getCode(), error.getMessage(), fields);
  }

  void flush() {
    output.flush();
  }

  void close() {
    output.close();
  }

  @Override
  public void sendRowDescription(RowFormat format) {
    output.beginMessage('T').writeShort(format.columns().size());
    for (int i = 0; i < format.columns().size(); i++) {
      ResultColumn column = format.columns().get(i);
      output
          .writeString(column.name())
          .writeInt(0) // The source table and column are unspecified.
          .writeShort(0)
          .writeInt(column.typeOid())
          .writeShort(PgType.getLength(column.type()))
          .writeInt(column.typeModifier())
          .writeShort(format.binary()[i] ? 1 : 0);
    }
    output.endMessage();
  }

  @Override
  public void sendRows(RowFormat format, Batch rows) {
    Batch batch = BinaryVectors.encodeColumns(format, rows);
    List<ValueCodec> codecs =
        IntStream.range(0, format.columns().size())
            .mapToObj(
                i ->
                    new ValueCodec(
                        new TextFormat(format.columns().get(i).type(), format.zone()),
                        format.binary()[i]))
            .toList();
    for (int row = 0; row < batch.rowCount(); row++) {
      ValueCodec.writeRow(codecs, batch, row, output.beginMessage('D'));
      output.endMessage();
    }
  }

  @Override
  public void sendCommandComplete(String tag) {
    output.beginMessage('C');
    output.writeString(tag);
    output.endMessage();
  }

  @Override
  public void sendPortalSuspended() {
    sendEmptyMessage('s');
  }

  @Override
  public void sendEmptyQueryResponse() {
    sendEmptyMessage('I');
  }

  @Override
  public void sendNotice(String message) {
    sendReport('N', "NOTICE", SUCCESSFUL_COMPLETION, message, List.of());
  }

  @Override
  public void sendWarning(SqlState sqlState, String message) {
    sendReport('N', "WARNING", sqlState.getCode(), message, List.of());
  }

  @Override
  public InputStream beginCopyIn(int columnCount, boolean binary) {
    sendCopyResponse('G', columnCount, binary);
    flush();
    return new CopyInputStream(input);
  }

  @Override
  public void beginCopyOut(int columnCount, boolean binary) {
    sendCopyResponse('H', columnCount, binary);
  }

  @Override
  public void sendCopyData(byte[] data, int length) {
    output.beginMessage('d').writeBytes(data, 0, length);
    output.endMessage();
  }

  @Override
  public void endCopyOut() {
    sendEmptyMessage('c');
  }

  /** Announces the format of the stream and of each column. */
  private void sendCopyResponse(char type, int columnCount, boolean binary) {
    int formatCode = binary ? 1 : 0;
    ByteBuf body = output.beginMessage(type).writeByte(formatCode).writeShort(columnCount);
    for (int column = 0; column < columnCount; column++) {
      body.writeShort(formatCode);
    }
    output.endMessage();
  }

  private void sendAuthentication(int code, String data) {
    output.beginMessage('R').writeInt(code).writeCharSequence(data, UTF_8);
    output.endMessage();
  }

  private void sendReport(
      char type, String severity, String code, String message, List<String> optionalFields) {
    ByteBuf body = output.beginMessage(type);
    output.writeString("S" + severity);
    output.writeString("V" + severity);
    output.writeString("C" + code);
    output.writeString("M" + message);
    optionalFields.forEach(output::writeString);
    body.writeByte(0);
    output.endMessage();
  }

  private void sendEmptyMessage(char type) {
    output.beginMessage(type);
    output.endMessage();
  }
}
