package dev.trivet.session;

import dev.trivet.execution.MemoryReservation;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.ExpressionSize;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.RowFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values, and once it has run, its result. A cursor is a portal. */
public final class Portal implements AutoCloseable {
  /** When a portal is closed, unless the client closes it first. */
  public enum Lifetime {
    TRANSACTION,
    /** WITH HOLD, in a transaction that has not committed yet. */
    SESSION_IF_COMMITTED,
    SESSION
  }

  final PreparedStatement statement;
  final List<Constant> parameters;

  /** Null if the statement returns no rows. */
  public final @Nullable RowFormat format;

  public Lifetime lifetime = Lifetime.TRANSACTION;

  /** How many portals the session had added before this one. */
  long sequenceNumber;

  /** Whether an error has interrupted a run, so that the client may lack rows that were read. */
  boolean hasFailed;

  private final MemoryReservation memory;
  private @Nullable Result result;

  public Portal(
      PreparedStatement statement,
      List<Constant> parameters,
      @Nullable RowFormat format,
      SessionMemory sessionMemory) {
    long bytes = statement.parsed() == null ? 0 : statement.parsed().estimateRetainedBytes();
    bytes +=
        NamedObjects.ELEMENT_BYTES
            * (parameters.size() + (format == null ? 0 : format.columns().size()));
    memory =
        sessionMemory.reserveBytes(
            bytes + ExpressionSize.of(parameters).getConstantBytes(), "a portal");
    this.statement = statement;
    this.parameters = parameters;
    this.format = format;
  }

  public @Nullable Result getResult() {
    return result;
  }

  /** Takes over {@code newResult}, also if it throws for lack of memory. */
  public void setResult(Result newResult) {
    result = newResult;
    addBytes(newResult.rows() == null ? 0 : newResult.rows().getBufferBytes());
  }

  void addBytes(long bytes) {
    memory.resize(memory.getBytes() + bytes);
  }

  @Override
  public void close() {
    memory.close();
    if (result != null && result.rows() != null) {
      result.rows().close();
    }
  }
}
