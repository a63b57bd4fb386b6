package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DuplicateNodeOrderTest {
  @MessageId("test.greet")
  record Greet() implements Request<Boolean> {}

  @AutoClose private final Transport original = openTransport("worker");
  @AutoClose private final Transport duplicate = openTransport("worker");
  @AutoClose private final Transport coordinator = openTransport("coordinator");

  @Test
  void restartedCoordinatorKeepsTheOriginalProcessAlthoughTheDuplicateConnectsFirst() {
    coordinator.register(Greet.class, _ -> true);
    greetCoordinator(duplicate);
    displaceProcess(duplicate, original);

    assertThatThrownBy(() -> greetCoordinator(duplicate))
        .hasMessageContaining("during authentication");
    greetCoordinator(original);
  }

  private void displaceProcess(Transport connected, Transport newcomer) {
    CompletableFuture<String> displacement = new CompletableFuture<>();
    connected.addDisconnectListener((nodeId, _) -> displacement.complete(nodeId));
    greetCoordinator(newcomer);
    Futures.await(displacement);
  }

  private void greetCoordinator(Transport caller) {
    caller.setAddress("coordinator", coordinator.getAddress());
    Futures.await(caller.call("coordinator", new Greet()));
  }

  private static Transport openTransport(String nodeId) {
    return new Transport(TransportConfig.forLoopback(nodeId, "secret"));
  }
}
