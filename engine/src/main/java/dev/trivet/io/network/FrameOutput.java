package dev.trivet.io.network;

import io.netty.channel.Channel;

/** Encodes frames for one socket, on its event loop. */
interface FrameOutput {
  /** Returns an output that passes each frame through the handlers of {@code channel}. */
  static FrameOutput ofPipeline(Channel channel) {
    return new FrameOutput() {
      @Override
      public void writeFrame(Frame frame) {
        var _ = channel.write(FrameCodec.encode(frame, channel.alloc()), channel.voidPromise());
      }

      @Override
      public void flushFrames() {
        channel.flush();
      }
    };
  }

  void writeFrame(Frame frame);

  void flushFrames();
}
