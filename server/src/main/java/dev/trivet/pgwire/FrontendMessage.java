package dev.trivet.pgwire;

import dev.trivet.columnar.TrivetException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A decoded message from the client, or an event that ends its input. */
sealed interface FrontendMessage {
  record Startup(int minorVersion, Map<String, String> parameters) implements FrontendMessage {}

  record CancelRequest(int processId, int secretKey) implements FrontendMessage {}

  /** A SASLInitialResponse or SASLResponse. Only the state of the exchange tells which. */
  record SaslResponse(byte[] body) implements FrontendMessage {}

  record Query(String sql) implements FrontendMessage {}

  record Parse(String statementName, String sql, int[] parameterOids) implements FrontendMessage {}

  record Bind(
      String portalName,
      String statementName,
      FormatCodes parameterFormats,
      List<byte @Nullable []> parameters,
      FormatCodes resultFormats)
      implements FrontendMessage {}

  record Describe(Target target, String name) implements FrontendMessage {}

  /** Runs a portal for up to {@code rowLimit} rows, or to its end if that is not positive. */
  record Execute(String portalName, int rowLimit) implements FrontendMessage {}

  record Close(Target target, String name) implements FrontendMessage {}

  record Flush() implements FrontendMessage {}

  record Sync() implements FrontendMessage {}

  record CopyData(byte[] data) implements FrontendMessage {}

  record CopyDone() implements FrontendMessage {}

  record CopyFail(String reason) implements FrontendMessage {}

  /** The client sent Terminate, or the connection closed. */
  record Terminate() implements FrontendMessage {}

  /** A message with a valid frame and an invalid body. The messages after it can still be read. */
  record Invalid(byte type, TrivetException error) implements FrontendMessage {}

  /** An error after which the connection cannot continue. */
  record Fatal(TrivetException error) implements FrontendMessage {}

  /** What a Describe or Close message names. */
  enum Target {
    STATEMENT,
    PORTAL
  }
}
