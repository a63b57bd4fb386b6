package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.io.Futures;
import dev.trivet.io.ManualClock;
import dev.trivet.io.TestNetwork;
import dev.trivet.io.Usage;
import dev.trivet.io.rpc.Reply;
import dev.trivet.io.rpc.Request;
import dev.trivet.io.rpc.Transport;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.io.scheduling.Priority;
import dev.trivet.io.scheduling.TokenBucket;
import io.netty.channel.embedded.EmbeddedChannel;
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
    writeFrames(400, Duration.ofMillis(10));
    assertMeasuredRate(10e6);
  }

  @Test
  void oneSlowReceiverAndAFrozenPeerMeasureNothing() {
    link.getBacklogMeter().addCounts(3, 1);
    writeFrames(400, Duration.ofMillis(10));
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

  @Test
  void outrankedQueryLeavesSaturatedLinkIdleUntilItsQueuesDrain() {
    link.setMeasuredRate(10e6);
    IoAccount longQuery = addAccount(1, 100);
    IoAccount shortQuery = addAccount(2, 1);
    EmbeddedChannel channel = new EmbeddedChannel();
    SendQueue queue = new SendQueue(channel, link, Runnable::run);
    assertThat(measureSendMillis(queue, longQuery, 20)).as("before saturation").isZero();

    link.getBacklogMeter().addCounts(0, 1);
    writeFrames(20, Duration.ofMillis(10));
    link.getBacklogMeter().addCounts(0, -1);
    assertThat(measureSendMillis(queue, shortQuery, 20)).isZero();
    assertThat(measureSendMillis(queue, longQuery, 10)).as("while draining").isGreaterThan(200);
    assertThat(measureSendMillis(queue, longQuery, 400)).isBetween(4400, 5000);
    assertThat(link.getBacklogMeter().takeUsage()).isEqualTo(Usage.NONE);

    link.getAccounts().remove(shortQuery.getId());
    assertThat(measureSendMillis(queue, longQuery, 20)).isZero();
    channel.finishAndReleaseAll();
  }

  private IoAccount addAccount(long id, double rank) {
    IoAccount account = new IoAccount(id);
    account.setPriority(new Priority(Priority.ServiceClass.RANKED, rank));
    link.getAccounts().put(id, account);
    return account;
  }

  private int measureSendMillis(SendQueue queue, IoAccount account, int frameCount) {
    Frame frame = new Frame(Frame.Type.MESSAGE, 0, Reply.NO_PAYLOAD, new byte[FRAME_BYTES]);
    for (int i = 0; i < frameCount; i++) {
      queue.addFrame(new SendQueue.Entry(frame, account));
    }
    int millis = 0;
    for (; link.getBacklogMeter().getBacklogCount() > 0; millis++) {
      clock.advance(Duration.ofMillis(1));
      queue.flushFrames();
    }
    return millis;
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
