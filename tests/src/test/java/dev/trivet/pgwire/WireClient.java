package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramParseException;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.loader.SqlUrl;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/** A raw protocol client, for the message sequences that no driver sends. */
final class WireClient implements AutoCloseable {
  static final int PROTOCOL_VERSION = 3 << 16;

  private static final int READ_TIMEOUT_MILLIS = 60_000;

  final Socket socket;
  private final InProcessCluster cluster;
  private final DataInputStream input;

  WireClient(InProcessCluster cluster) throws IOException {
    this.cluster = cluster;
    int port = cluster.getCoordinator("coordinator-0").getStatus().sqlPort();
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  /** Encodes fields: a String with a terminator, and others at their Java width. */
  static byte[] encodeFields(Object... fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    for (Object field : fields) {
      switch (field) {
        case String text -> output.write((text + "\0").getBytes(UTF_8));
        case Character character -> output.writeByte(character);
        case Short number -> output.writeShort(number);
        case Integer number -> output.writeInt(number);
        default -> output.write((byte[]) field);
      }
    }
    return bytes.toByteArray();
  }

  WireClient logIn() throws IOException, ScramParseException {
    sendUntyped(PROTOCOL_VERSION, "user", InProcessCluster.USER, "");
    readBody();
    byte[] clientFirst = "n,,n=,r=nonce".getBytes(UTF_8);
    sendMessage('p', "SCRAM-SHA-256", clientFirst.length, clientFirst);
    String challenge = new String(readBody(), UTF_8).substring(Integer.BYTES);
    ServerFirstMessage serverFirst = ServerFirstMessage.parseFrom(challenge, "nonce");
    ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
    byte[] clientKey =
        ScramFunctions.clientKey(
            mechanism,
            ScramFunctions.saltedPassword(
                mechanism,
                StringPreparation.POSTGRESQL_PREPARATION,
                SqlUrl.parse(cluster.getUrl()).getPassword().toCharArray(),
                Base64.getDecoder().decode(serverFirst.getSalt()),
                serverFirst.getIterationCount()));
    String clientFinal = "c=biws,r=" + serverFirst.getNonce();
    byte[] signature =
        ScramFunctions.clientSignature(
            mechanism,
            ScramFunctions.storedKey(mechanism, clientKey),
            "n=,r=nonce," + challenge + "," + clientFinal);
    String proof =
        Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature));
    sendMessage('p', (clientFinal + ",p=" + proof).getBytes(UTF_8));
    readReplies();
    return this;
  }

  void sendUntyped(Object... fields) throws IOException {
    byte[] body = encodeFields(fields);
    sendRaw(body.length + Integer.BYTES, body);
  }

  void sendMessage(char type, Object... fields) throws IOException {
    byte[] body = encodeFields(fields);
    sendRaw(type, body.length + Integer.BYTES, body);
  }

  void sendRaw(Object... fields) throws IOException {
    socket.getOutputStream().write(encodeFields(fields));
  }

  /** Sends Parse, Bind and Execute for the unnamed statement and portal. */
  void sendExtended(String sql) throws IOException {
    sendMessage('P', "", sql, (short) 0);
    sendMessage('B', "", "", (short) 0, (short) 0, (short) 0);
    sendMessage('E', "", 0);
  }

  /**
   * Reads up to ReadyForQuery, CopyInResponse or the end of the stream. Returns each message's
   * type, followed by the SQLSTATE of an error, the tag of a command or the transaction status.
   */
  List<String> readReplies() throws IOException {
    return readRepliesUntil("ZG");
  }

  /** Like {@link #readReplies}, up to a message with one of {@code lastTypes}. */
  List<String> readRepliesUntil(String lastTypes) throws IOException {
    List<String> replies = new ArrayList<>();
    for (int type; (type = input.read()) >= 0; ) {
      String body = new String(input.readNBytes(input.readInt() - Integer.BYTES), UTF_8);
      replies.add((char) type + summarizeBody(type, body));
      if (lastTypes.indexOf(type) >= 0) {
        break;
      }
    }
    return replies;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static String summarizeBody(int type, String body) {
    return switch (type) {
      case 'E' ->
          Arrays.stream(body.split("\0"))
              .filter(field -> field.startsWith("C"))
              .map(field -> " " + field.substring(1))
              .findFirst()
              .orElseThrow();
      case 'C', 'Z' -> " " + body.replace("\0", "");
      default -> "";
    };
  }

  private byte[] readBody() throws IOException {
    input.skipNBytes(1);
    return input.readNBytes(input.readInt() - Integer.BYTES);
  }
}
