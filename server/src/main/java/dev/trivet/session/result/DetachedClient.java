package dev.trivet.session.result;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import java.io.InputStream;

/** The client of a query that the coordinator runs for a user, and whose rows it reads itself. */
public final class DetachedClient implements Client {
  @Override
  public void sendRowDescription(RowFormat format) {}

  @Override
  public void sendRows(RowFormat format, Batch batch) {}

  @Override
  public void sendCommandComplete(String tag) {}

  @Override
  public void sendPortalSuspended() {}

  @Override
  public void sendEmptyQueryResponse() {}

  @Override
  public void sendNotice(String message) {}

  @Override
  public void sendWarning(SqlState sqlState, String message) {}

  @Override
  public void beginCopyOut(int columnCount, boolean binary) {}

  @Override
  public void sendCopyData(byte[] data, int length) {}

  @Override
  public void endCopyOut() {}

  @Override
  public InputStream beginCopyIn(int columnCount, boolean binary) {
    return InputStream.nullInputStream();
  }
}
