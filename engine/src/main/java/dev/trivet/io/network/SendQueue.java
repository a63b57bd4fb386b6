package dev.trivet.io.network;

import dev.trivet.io.IoAccount;
import dev.trivet.io.RequestQueue;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The frames that wait for one socket. Data enters it only as fast as it drains, and its buffer is
 * kept short, so the backlog of a slow link forms here, where priorities apply and control frames
 * overtake it. All methods but {@link #addFrame} run on the event loop.
 */
final class SendQueue {
  /** A frame, and the account whose priority it has if it has a payload. */
  record Entry(Frame frame, IoAccount account) {
    private static final IoAccount CONTROL_ACCOUNT = new IoAccount();

    Entry(Frame controlFrame) {
      this(controlFrame, CONTROL_ACCOUNT);
    }
  }

  private final Channel channel;
  private final Link link;
  private final Executor eventLoop;
  private final Queue<Entry> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final Runnable flushTask = this::flushFrames;
  private final RequestQueue<Entry> backlog = new RequestQueue<>();

  /** Whether exchanges use the connection. Others may lead to this machine, and bypass the link. */
  private boolean isMetered;

  private FrameOutput output;
  private boolean isBacklogMetered;
  private int socketBufferBytes = Link.MAX_SOCKET_BUFFER_BYTES;

  SendQueue(Channel channel, Link link, Executor eventLoop) {
    this.channel = channel;
    this.link = link;
    this.eventLoop = eventLoop;
    output = FrameOutput.ofPipeline(channel);
  }

  void setOutput(FrameOutput newOutput) {
    output = newOutput;
  }

  /** Frames that are queued together share one system call. */
  void addFrame(Entry entry) {
    arrivals.add(entry);
    scheduleFlush();
  }

  void onWritable() {
    if (!backlog.isEmpty()) {
      scheduleFlush();
    }
  }

  void onClose() {
    link.getBacklogMeter().addCounts(isMetered ? -1 : 0, isBacklogMetered ? -1 : 0);
    isMetered = false;
    isBacklogMetered = false;
  }

  void flushFrames() {
    flushScheduled.set(false);
    if (!channel.isActive()) {
      return;
    }
    acceptArrivals();
    output.flushFrames();
    while (!backlog.isEmpty() && channel.isWritable()) {
      // A fast receiver keeps this loop running, so new frames must enter it to overtake.
      do {
        acceptArrivals();
      } while (channel.isWritable() && writeNextFrame());
      output.flushFrames();
    }
    if (isMetered && isBacklogMetered == backlog.isEmpty()) {
      isBacklogMetered = !backlog.isEmpty();
      link.getBacklogMeter().addCounts(0, isBacklogMetered ? 1 : -1);
    }
  }

  private void acceptArrivals() {
    for (Entry entry = arrivals.poll(); entry != null; entry = arrivals.poll()) {
      acceptFrame(entry);
    }
  }

  private void acceptFrame(Entry entry) {
    Frame frame = entry.frame;
    if (!frame.hasPayload()) {
      while (frame.type() == Frame.Type.RETIRE && writeNextFrame()) {}
      writeFrame(frame);
      return;
    }
    if (!isMetered && frame.type() == Frame.Type.MESSAGE) {
      isMetered = true;
      link.getBacklogMeter().addCounts(1, 0);
    }
    resizeSocketBuffer();
    if (backlog.isEmpty() && channel.isWritable()) {
      writeFrame(frame);
    } else {
      backlog.addLast(entry.account, entry);
    }
  }

  /** Returns false if the backlog is empty. */
  private boolean writeNextFrame() {
    Entry next = backlog.pollNext();
    if (next != null) {
      backlog.chargeFlow(next.account, next.frame.getWireBytes());
      writeFrame(next.frame);
    }
    return next != null;
  }

  private void writeFrame(Frame frame) {
    if (isMetered && frame.hasPayload()) {
      link.getBacklogMeter().addWrittenBytes(frame.getWireBytes());
    }
    output.writeFrame(frame);
  }

  /** A fast link never gets here, and keeps the kernel's automatic size. */
  private void resizeSocketBuffer() {
    int bytes = link.getSocketBufferBytes();
    if (bytes < socketBufferBytes / 2 || bytes > socketBufferBytes * 2) {
      socketBufferBytes = bytes;
      channel.config().setOption(ChannelOption.SO_SNDBUF, bytes);
    }
  }

  private void scheduleFlush() {
    if (!flushScheduled.getAndSet(true)) {
      eventLoop.execute(flushTask);
    }
  }
}
