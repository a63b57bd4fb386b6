package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.IoAccount;
import dev.trivet.io.ManualClock;
import dev.trivet.io.Priority;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.message.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  private static final int FRAME_ID_OFFSET = Integer.BYTES + Byte.BYTES;
  private static final int BACKLOG_FRAME_COUNT = 50;
  private static final long URGENT_ID = -1;
  private static final long CONTROL_ID = -2;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> writtenIds = new ArrayList<>();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final SendQueue queue =
      new SendQueue(channel, new Link(new ManualClock(), TokenBucket.UNLIMITED), tasks::add);

  @Test
  void framesThatArriveWhileTheBacklogDrainsOvertakeIt() {
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ByteBuf encoded = (ByteBuf) message;
                writtenIds.add(encoded.getLong(FRAME_ID_OFFSET));
                encoded.release();
                if (writtenIds.size() == 3) {
                  addDataFrame(URGENT_ID, new IoAccount());
                  queue.addFrame(new SendQueue.Entry(new Frame(Frame.Type.REQUEST, CONTROL_ID)));
                }
              }
            });
    IoAccount longQuery = new IoAccount();
    longQuery.setPriority(new Priority(Priority.ServiceClass.RANKED, 100));
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    for (int id = 0; id < BACKLOG_FRAME_COUNT; id++) {
      addDataFrame(id, longQuery);
    }
    runTasks();
    assertThat(writtenIds).isEmpty();

    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
    queue.onWritable();
    runTasks();

    assertThat(writtenIds)
        .startsWith(0L, 1L, 2L, CONTROL_ID, URGENT_ID, 3L)
        .hasSize(BACKLOG_FRAME_COUNT + 2);
  }

  private void addDataFrame(long id, IoAccount account) {
    Frame frame = new Frame(Frame.Type.REQUEST, id, Reply.NO_PAYLOAD, new byte[100]);
    queue.addFrame(new SendQueue.Entry(frame, account));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
