package dev.trivet.execution;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.RuntimeChoices;
import java.util.List;

/**
 * An operator's access to its worker. Operators close reservations and spill files as soon as they
 * are done with them; whatever a failure leaves open is released when the fragment ends.
 */
public interface OperatorContext {
  /**
   * Returns the maximum row count of a batch that an operator creates. Tests set it as low as 1.
   */
  int getBatchRowCount();

  /**
   * Returns the string bytes beyond which a buffer must not take another batch, whatever memory is
   * free. A column's strings are one array, whose length must stay below 2^30 to be doubled.
   */
  default long getMaxBufferStringBytes() {
    return 896L << 20;
  }

  RuntimeChoices getChoices();

  /** Returns the size of the largest arrays of a join table. */
  int getTablePageBytes();

  /** Returns the most keys of a runtime filter. */
  long getMaxFilterKeyCount();

  MemoryReservation createReservation();

  /** Returns the buffer that a spill file needs for seeks to take little of the disk's time. */
  int getSpillRequestBytes();

  SpillFile createSpillFile(List<DataType> types);

  /**
   * Throws if the query was canceled, and lets other threads run. Call it about once per batch in
   * any loop that does not block.
   */
  void checkpoint();
}
