package dev.trivet.exchange;

/** One worker's end of the messages of one identifier. Its methods never block. */
interface Channel {
  void onMessage(Header header, byte[] payload);

  /** Handles the release of one message that this worker sent with these header fields. */
  void onCredit(int source, int target, int bytes);
}
