package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DirectSocketChannelTest {
  private static final int MESSAGE_COUNT = 400;

  @MessageId("test.ping")
  record Ping() implements Request<Void> {}

  private record Message(long id, byte[] payload) {}

  @AutoClose private final TestNetwork network = new TestNetwork();

  @Test
  void socketsThatShareABufferKeepTheirBytesAndOrderWhileOneIsFull() throws InterruptedException {
    Transport sender = network.addNode("sender");
    // A low rate shrinks the socket buffers, so that most large writes are partial.
    sender.getLink().setMeasuredRate(1e6);
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    BlockingQueue<Message> stalledInbox = addReceiver("stalled", stallEnd);
    BlockingQueue<Message> fastInbox = addReceiver("fast", CompletableFuture.completedFuture(null));
    List<String> receiverIds = List.of("stalled", "fast");
    sender.callAll(receiverIds, new Ping()).values().forEach(Futures::await);

    IoAccount account = new IoAccount();
    try {
      for (int id = 0; id < MESSAGE_COUNT; id++) {
        for (String nodeId : receiverIds) {
          sender.sendMessage(nodeId, id, new byte[3], createPayload(nodeId, id), account, () -> {});
        }
      }
      assertAllMessagesArrive("fast", fastInbox);
    } finally {
      stallEnd.complete(null);
    }
    assertAllMessagesArrive("stalled", stalledInbox);
  }

  private static void assertAllMessagesArrive(String nodeId, BlockingQueue<Message> inbox)
      throws InterruptedException {
    for (int id = 0; id < MESSAGE_COUNT; id++) {
      Message message = inbox.take();
      assertThat(message.id).isEqualTo(id);
      assertThat(Arrays.mismatch(message.payload, createPayload(nodeId, id))).isEqualTo(-1);
    }
  }

  /** Returns from 1 byte to twice the shared buffer. */
  private static byte[] createPayload(String nodeId, int id) {
    Random random = new Random((long) nodeId.hashCode() * (id + 1));
    byte[] payload = new byte[1 + random.nextInt(1 << random.nextInt(4, 20))];
    random.nextBytes(payload);
    return payload;
  }

  /** Adds a node whose event loop blocks at its first message until {@code stallEnd}. */
  private BlockingQueue<Message> addReceiver(String nodeId, CompletableFuture<Void> stallEnd) {
    BlockingQueue<Message> inbox = new LinkedBlockingQueue<>();
    Transport receiver = network.addNode(nodeId);
    receiver.registerAction(Ping.class, _ -> {});
    receiver.setMessageHandler(
        new Transport.MessageHandler() {
          @Override
          public IoAccount getAccount(long channelId) {
            return new IoAccount();
          }

          @Override
          public void onMessage(String sourceId, long channelId, byte[] header, byte[] payload) {
            stallEnd.join();
            inbox.add(new Message(channelId, payload));
          }
        });
    return inbox;
  }
}
