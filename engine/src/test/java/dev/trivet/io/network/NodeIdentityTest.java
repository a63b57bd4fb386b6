package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeIdentityTest {
  @MessageId("test.greet")
  record Greet() implements Request<Boolean> {}

  @AutoClose private final TestNetwork network = new TestNetwork();
  private final Transport server = network.addNode("server");

  NodeIdentityTest() {
    server.register(Greet.class, _ -> true);
  }

  @Test
  void nodeIsFoundAfterItsNameHasMovedToAnotherAddress() throws UnknownHostException {
    Transport client = network.addNode("client");
    InetAddress outdated = InetAddress.getByAddress("localhost", new byte[] {127, 0, 0, 2});
    client.setAddress("server", new InetSocketAddress(outdated, server.getAddress().getPort()));

    while (!Futures.await(client.call("server", new Greet()).exceptionally(_ -> false))) {
      Futures.checkInterrupted();
    }
    assertThat(client.countConnections()).isEqualTo(1);
  }

  /** Each attempt starts with the outdated address, and only a lookup's timeout fails it. */
  @Test
  void dialUsesTheResultOfItsOwnLookup() throws UnknownHostException {
    InetAddress outdated = InetAddress.getByAddress("localhost", new byte[] {127, 0, 0, 2});
    boolean isConnected = false;
    for (int attempt = 0; attempt < 20 && !isConnected; attempt++) {
      Transport client = network.addNode("client-" + attempt);
      client.setAddress("server", new InetSocketAddress(outdated, server.getAddress().getPort()));
      isConnected = Futures.await(client.call("server", new Greet()).exceptionally(_ -> false));
    }

    assertThat(isConnected).isTrue();
  }

  @Test
  void secondProcessOfANodeIsRefusedOnceTheFirstHasReturned() {
    Transport first = network.addNode("worker");
    CompletableFuture<String> displacement = new CompletableFuture<>();
    first.addDisconnectListener((nodeId, _) -> displacement.complete(nodeId));
    greetServer(first);
    Transport second = network.addNode("worker");
    CompletableFuture<String> secondDisplacement = new CompletableFuture<>();
    second.addDisconnectListener((nodeId, _) -> secondDisplacement.complete(nodeId));
    greetServer(second);
    Futures.await(displacement);
    greetServer(first);
    Futures.await(secondDisplacement);

    assertThatThrownBy(() -> greetServer(second)).hasMessageContaining("during authentication");
    greetServer(first);
    greetServer(network.addNode("worker"));
  }

  private static void greetServer(Transport caller) {
    assertThat(Futures.await(caller.call("server", new Greet()))).isTrue();
  }
}
