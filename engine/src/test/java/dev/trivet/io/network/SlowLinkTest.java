package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.ManualClock;
import dev.trivet.io.Priority;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.Usage;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Links that are limited outside the transport, whose throttles are off. */
@Timeout(60)
class SlowLinkTest {
  private static final int FRAME_BYTES = 100_000;

  @MessageId("test.get_arrival_index")
  record GetArrivalIndex() implements Request<Integer> {}

  private final ManualClock clock = new ManualClock();
  private final Link link = new Link(clock, TokenBucket.UNLIMITED);

  @Test
  void urgentDataAndControlCallsOvertakeABacklog() throws IOException {
    try (TestNetwork network = new TestNetwork();
        ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket serverSocket = new Socket()) {
      Transport client = network.addNode("client", link);
      Transport server = network.addNode("server");
      AtomicInteger arrivalCount = new AtomicInteger();
      server.registerOnEventLoop(GetArrivalIndex.class, _ -> arrivalCount.getAndIncrement());
      proxy.setReceiveBufferSize(FRAME_BYTES);
      link.setMeasuredRate(10e6);
      client.setAddress("server", (InetSocketAddress) proxy.getLocalSocketAddress());
      var firstCall = client.call("server", new GetArrivalIndex());
      try (Socket clientSocket = proxy.accept()) {
        serverSocket.connect(server.getAddress());
        Semaphore gate = new Semaphore(1);
        startForwarding(clientSocket.getInputStream(), serverSocket.getOutputStream(), gate);
        startForwarding(
            serverSocket.getInputStream(), clientSocket.getOutputStream(), new Semaphore(1));
        Futures.await(firstCall);

        gate.acquireUninterruptibly();
        IoAccount longQuery = new IoAccount();
        longQuery.setPriority(new Priority(Priority.ServiceClass.RANKED, 100));
        byte[] payload = new byte[FRAME_BYTES];
        List<CompletableFuture<Reply<Integer>>> backlog = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
          backlog.add(client.call("server", new GetArrivalIndex(), payload, longQuery));
        }
        var urgentCall = client.call("server", new GetArrivalIndex(), payload, new IoAccount());
        var controlCall = client.call("server", new GetArrivalIndex());
        gate.release();

        assertThat(Futures.await(urgentCall).response()).isLessThan(20);
        assertThat(Futures.await(controlCall)).isLessThan(20);
        assertThat(Futures.awaitAll(backlog)).extracting(Reply::response).isSorted();
      }
    }
  }

  @Test
  void aBacklogOnMostConnectionsMeasuresTheLink() {
    link.getBacklogMeter().addCounts(3, 2);
    writeFrames(100, Duration.ofMillis(10));
    assertMeasuredRate(10e6);
  }

  @Test
  void oneSlowReceiverAndAFrozenPeerMeasureNothing() {
    link.getBacklogMeter().addCounts(3, 1);
    writeFrames(100, Duration.ofMillis(10));
    link.getBacklogMeter().addCounts(0, 2);
    writeFrames(3, Duration.ofSeconds(2));
    assertThat(link.sampleBusyUsage()).isEqualTo(Usage.NONE);
  }

  @Test
  void throughputAboveTheMeasuredRateRaisesIt() {
    link.setMeasuredRate(1e6);
    writeFrames(200, Duration.ofMillis(10));
    assertMeasuredRate(10e6);
  }

  private void writeFrames(int frameCount, Duration interval) {
    for (int i = 0; i < frameCount; i++) {
      clock.advance(interval);
      link.getBacklogMeter().addWrittenBytes(FRAME_BYTES);
    }
  }

  private void assertMeasuredRate(double expectedRate) {
    Usage usage = link.sampleBusyUsage();
    assertThat(usage.bytes() / usage.busySeconds()).isCloseTo(expectedRate, withinPercentage(1));
  }

  private static void startForwarding(InputStream input, OutputStream output, Semaphore gate) {
    Thread.startVirtualThread(
        () -> {
          byte[] buffer = new byte[FRAME_BYTES];
          try {
            for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
              gate.acquireUninterruptibly();
              gate.release();
              output.write(buffer, 0, length);
            }
          } catch (IOException _) {
            // The test has closed the sockets.
          }
        });
  }
}
