# Bug 102: a large `COPY` ended its coordinator

**Found by** the bulk tester (a model).

**Symptom.** The heap was exhausted after 3.1 GB of input.

**Cause.** Netty's `ByteToMessageDecoder` requests another read whenever a decoder adds nothing to its list.
`MessageDecoder` uses a queue instead, so pausing had no effect.

**Fix.** `MessageDecoder.channelReadComplete` requests no read. That covers pipelined queries too.

**Test.** `MessageDecoderTest` fails without the fix. The script passes.
