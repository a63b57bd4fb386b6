package dev.trivet.session.result;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import java.io.InputStream;

/** The other end of a session. Calls block while the client is slow, and can be interrupted. */
public interface Client {
  void sendRowDescription(RowFormat format);

  void sendRows(RowFormat format, Batch batch);

  void sendCommandComplete(String tag);

  void sendPortalSuspended();

  void sendEmptyQueryResponse();

  void sendNotice(String message);

  void sendWarning(SqlState sqlState, String message);

  /** Asks for the data of COPY FROM STDIN. */
  InputStream beginCopyIn(int columnCount, boolean binary);

  void beginCopyOut(int columnCount, boolean binary);

  void sendCopyData(byte[] data, int length);

  void endCopyOut();
}
