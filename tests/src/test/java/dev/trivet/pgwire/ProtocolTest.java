package dev.trivet.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import java.io.IOException;
import java.net.SocketException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Message sequences and malformed input, over a raw socket to the test's own cluster. */
class ProtocolTest extends SqlClientTestBase {
  @Test
  void skipsToSyncAndRollsBackAfterAnError() throws Exception {
    client.execute("CREATE TABLE pipelined (id int)");
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendExtended("INSERT INTO pipelined VALUES (1)");
      wire.sendExtended("SELECT 1 / 0");
      wire.sendExtended("INSERT INTO pipelined VALUES (2)");
      wire.sendMessage('S');
      assertThat(wire.readReplies())
          .containsExactly("1", "2", "C INSERT 0 1", "1", "2", "E 22012", "Z I");
      wire.sendMessage('Q', "");
      assertThat(wire.readReplies()).containsExactly("I", "Z I");
    }
    client.assertRows("SELECT count(*) FROM pipelined", "0");
  }

  @Test
  void alterationInAutocommitFailsAfterALoadBeforeItsSync() throws Exception {
    client.execute("CREATE TABLE unsynced AS SELECT 1 AS id");
    try (WireClient wire = new WireClient(cluster).logIn()) {
      for (String alteration :
          List.of(
              "ALTER id TYPE text",
              "SET DISTRIBUTED RANDOMLY",
              "ADD c int DEFAULT 1",
              "ALTER id SET NOT NULL")) {
        wire.sendExtended("ALTER TABLE unsynced " + alteration);
        wire.sendMessage('H');
        assertThat(wire.readRepliesUntil("CE")).endsWith("C ALTER TABLE");
        client.execute("INSERT INTO unsynced VALUES (2)");
        wire.sendMessage('S');
        assertThat(wire.readReplies()).containsExactly("E 40001", "Z I");
      }
    }
    client.assertRows("SELECT sum(id) FROM unsynced", "9");
  }

  @Test
  void failedParseClosesTheUnnamedStatement() throws Exception {
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendMessage('P', "", "SELECT 1", (short) 0);
      wire.sendMessage('P', "", "SELEC 2", (short) 0);
      wire.sendMessage('S');
      assertThat(wire.readReplies()).containsExactly("1", "E 42601", "Z I");
      wire.sendMessage('B', "", "", (short) 0, (short) 0, (short) 0);
      wire.sendMessage('S');
      assertThat(wire.readReplies()).containsExactly("E 26000", "Z I");
    }
  }

  @Test
  void suspendsAndResumesNamedPortal() throws Exception {
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendMessage('P', "s", "VALUES (1), (2), (3)", (short) 0);
      wire.sendMessage('D', 'S', "s");
      wire.sendMessage('B', "p", "s", (short) 0, (short) 0, (short) 0);
      wire.sendMessage('E', "p", 2);
      wire.sendMessage('E', "p", 2);
      wire.sendMessage('S');
      assertThat(wire.readReplies())
          .containsExactly("1", "t", "T", "2", "D", "D", "s", "D", "C SELECT 1", "Z I");
      wire.sendMessage('E', "p", 0);
      wire.sendMessage('S');
      assertThat(wire.readReplies()).containsExactly("E 34000", "Z I");
    }
  }

  @Test
  void staysUsableAfterMalformedBodies() throws Exception {
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendMessage('Q', new byte[] {(byte) 0xC3, 0});
      assertThat(wire.readReplies()).containsExactly("E 22021", "Z I");
      wire.sendMessage('B', "", "", (short) 0, (short) 1, Integer.MAX_VALUE);
      wire.sendMessage('S');
      assertThat(wire.readReplies()).containsExactly("E 08P01", "Z I");
      wire.sendMessage('Q', "BEGIN; SELECT 1");
      assertThat(wire.readReplies()).containsExactly("C BEGIN", "T", "D", "C SELECT 1", "Z T");
    }
  }

  @Test
  void refusesQueriesAndLargeMessagesBeforeAuthentication() throws Exception {
    try (WireClient wire = new WireClient(cluster)) {
      wire.sendUntyped(WireClient.PROTOCOL_VERSION, "user", InProcessCluster.USER, "");
      wire.sendMessage('Q', "SELECT 1");
      assertThat(wire.readReplies()).containsExactly("R", "E 08P01");
    }
    try (WireClient wire = new WireClient(cluster)) {
      wire.sendRaw(MessageDecoder.MAX_UNAUTHENTICATED_MESSAGE_BYTES + 1);
      assertThat(wire.readReplies()).containsExactly("E 08P01");
    }
  }

  @Test
  void refusesOversizedMessageByItsHeader() throws Exception {
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendRaw('Q', MessageDecoder.MAX_MESSAGE_BYTES + 1);
      assertThat(wire.readReplies()).containsExactly("E 08P01");
    }
  }

  @Test
  void abortsCopyWhenTheClientDisconnects() throws Exception {
    client.execute("CREATE TABLE abandoned (id int)");
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendMessage('Q', "COPY abandoned FROM STDIN");
      assertThat(wire.readReplies()).containsExactly("G");
      wire.sendMessage('d', "1\n2\n".getBytes(UTF_8));
    }
    String stateQuery = "SELECT state FROM system.loads WHERE table_name = 'abandoned'";
    InProcessCluster.waitUntil(
        "the load is aborted", () -> client.selectRows(stateQuery).equals(List.of("aborted")));
    client.assertRows("SELECT count(*) FROM abandoned", "0");
  }

  @Test
  void answersMutatedMessagesWithoutInternalErrors() throws Exception {
    Random random = new Random(1);
    int[] oids = {16, 20, 21, 23, 700, 701, 1007, 1043, 1082, 1114, 1184, 1186, 1231, 1700};
    try (WireClient wire = new WireClient(cluster).logIn()) {
      for (int i = 0; i < 1500; i++) {
        byte[] value = new byte[new int[] {0, 1, 2, 4, 8, 10, 12, 16, 28}[random.nextInt(9)]];
        byte[] parse =
            WireClient.encodeFields("", "SELECT $1", (short) 1, oids[random.nextInt(oids.length)]);
        byte[] bind =
            WireClient.encodeFields(
                "",
                "",
                (short) 1,
                (short) 1,
                (short) 1,
                value.length,
                mutateBytes(value, random),
                (short) 1,
                (short) random.nextInt(2));
        wire.sendMessage('P', i % 5 == 0 ? mutateBytes(parse, random) : parse);
        wire.sendMessage('B', i % 3 == 0 ? mutateBytes(bind, random) : bind);
        wire.sendMessage("EEEEDCdcfp".charAt(random.nextInt(10)), "", 0);
        wire.sendMessage('S');
        assertThat(wire.readReplies()).as("round %d", i).doesNotContain("E XX000").endsWith("Z I");
      }
    }
  }

  @Test
  void survivesMutatedHandshakes() throws Exception {
    Random random = new Random(2);
    byte[] clientFirst = "n,,n=,r=nonce".getBytes(UTF_8);
    byte[] clientFinal = "c=biws,r=nonce,p=AAAA".getBytes(UTF_8);
    byte[] handshake =
        WireClient.encodeFields(
            21,
            WireClient.PROTOCOL_VERSION,
            "user",
            "nobody",
            "",
            'p',
            22 + clientFirst.length,
            "SCRAM-SHA-256",
            clientFirst.length,
            clientFirst,
            'p',
            4 + clientFinal.length,
            clientFinal);
    for (int i = 0; i < 300; i++) {
      assertThat(sendHandshake(mutateBytes(handshake, random))).doesNotContain("E XX000", "Z I");
    }
    client.assertRows("SELECT 1", "1");
  }

  private List<String> sendHandshake(byte[] bytes) throws IOException {
    try (WireClient wire = new WireClient(cluster)) {
      // The padding completes a message whose length was raised within the limit.
      wire.sendRaw(bytes, new byte[MessageDecoder.MAX_UNAUTHENTICATED_MESSAGE_BYTES + 10]);
      return wire.readReplies();
    } catch (SocketException _) {
      // The server closed the connection with input unread.
      return List.of();
    }
  }

  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] mutated = original.clone();
    for (int count = random.nextInt(4); count >= 0 && mutated.length > 0; count--) {
      mutated[random.nextInt(mutated.length)] =
          (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
    }
    return mutated;
  }
}
