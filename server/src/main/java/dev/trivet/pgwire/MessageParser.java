package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.pgwire.FrontendMessage.Target;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses the body of one message. No allocation exceeds what the body's size justifies. */
final class MessageParser {
  private final ByteBuf body;

  MessageParser(ByteBuf body) {
    this.body = body;
  }

  /** Returns whether {@link #parse} knows messages of {@code type}. */
  static boolean isKnownType(byte type) {
    return "pQPBDECHSdcfXF".indexOf(type) >= 0;
  }

  /** Returns the message in {@code body}, or an {@link FrontendMessage.Invalid}. */
  static FrontendMessage parseMessage(byte type, ByteBuf body) {
    try {
      return new MessageParser(body).parse(type);
    } catch (TrivetException error) {
      return new FrontendMessage.Invalid(type, error);
    }
  }

  private FrontendMessage parse(byte type) {
    FrontendMessage message =
        switch (type) {
          case 'p' -> new FrontendMessage.SaslResponse(readBytes(body.readableBytes()));
          case 'Q' -> new FrontendMessage.Query(readString());
          case 'P' -> new FrontendMessage.Parse(readString(), readString(), readOids());
          case 'B' ->
              new FrontendMessage.Bind(
                  readString(), readString(), readFormats(), readValues(), readFormats());
          case 'D' -> new FrontendMessage.Describe(readTarget(), readString());
          case 'E' -> new FrontendMessage.Execute(readString(), readInt());
          case 'C' -> new FrontendMessage.Close(readTarget(), readString());
          case 'H' -> new FrontendMessage.Flush();
          case 'S' -> new FrontendMessage.Sync();
          case 'd' -> new FrontendMessage.CopyData(readBytes(body.readableBytes()));
          case 'c' -> new FrontendMessage.CopyDone();
          case 'f' -> new FrontendMessage.CopyFail(readString());
          case 'X' -> new FrontendMessage.Terminate();
          default ->
              throw new TrivetException(
                  SqlState.FEATURE_NOT_SUPPORTED, "FunctionCall messages are not supported");
        };
    if (body.isReadable()) {
      throw createViolation("has " + body.readableBytes() + " bytes after its last field");
    }
    return message;
  }

  Map<String, String> readStartupParameters() {
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String name = readString(); !name.isEmpty(); name = readString()) {
      parameters.put(name, readString());
    }
    return parameters;
  }

  String readString() {
    int length = body.bytesBefore((byte) 0);
    if (length < 0) {
      throw createViolation("has an unterminated string");
    }
    if (!ByteBufUtil.isText(body, body.readerIndex(), length, UTF_8)) {
      throw new TrivetException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
    String text = body.readString(length, UTF_8);
    body.skipBytes(1);
    return text;
  }

  int readInt() {
    return requireBytes(Integer.BYTES).readInt();
  }

  byte[] readBytes(int length) {
    return ByteBufUtil.getBytes(requireBytes(length).readSlice(length));
  }

  /** Reads a length and that many bytes. The length -1 stands for NULL. */
  byte @Nullable [] readValue() {
    int length = readInt();
    return length == -1 ? null : readBytes(length);
  }

  /** Reads the count of a list whose items take at least {@code itemBytes} each. */
  private int readCount(int itemBytes) {
    int count = requireBytes(Short.BYTES).readUnsignedShort();
    requireBytes(count * itemBytes);
    return count;
  }

  private int[] readOids() {
    int[] oids = new int[readCount(Integer.BYTES)];
    for (int i = 0; i < oids.length; i++) {
      oids[i] = body.readInt();
    }
    return oids;
  }

  private FormatCodes readFormats() {
    boolean[] binary = new boolean[readCount(Short.BYTES)];
    for (int i = 0; i < binary.length; i++) {
      short code = body.readShort();
      if (code != 0 && code != 1) {
        throw createViolation("has the unsupported format code " + code);
      }
      binary[i] = code == 1;
    }
    return new FormatCodes(binary);
  }

  private List<byte @Nullable []> readValues() {
    List<byte @Nullable []> values = new ArrayList<>();
    for (int remaining = readCount(Integer.BYTES); remaining > 0; remaining--) {
      values.add(readValue());
    }
    return values;
  }

  private Target readTarget() {
    byte code = requireBytes(1).readByte();
    return switch (code) {
      case 'S' -> Target.STATEMENT;
      case 'P' -> Target.PORTAL;
      default -> throw createViolation("has the invalid subtype " + code);
    };
  }

  private ByteBuf requireBytes(int length) {
    if (length < 0 || length > body.readableBytes()) {
      throw createViolation(
          "has a field of %d bytes, but %d bytes remain".formatted(length, body.readableBytes()));
    }
    return body;
  }

  private static TrivetException createViolation(String problem) {
    return new TrivetException(SqlState.PROTOCOL_VIOLATION, "protocol message " + problem);
  }
}
