package dev.trivet.storage.repair;

import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.repair.ReplicaReader.RemoteSection;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Supplies the sections that a scan does not read from the worker's own disks. */
public interface SectionReader {
  /** Returns whether the worker's own sections are copies of these, which a scan may prefer. */
  boolean hasLocalCopies();

  RemoteSection readIndex(SectionLocation location, IoAccount account);

  /** Returns the verified bytes of slices of one section, followed by a decoder's padding. */
  byte[] readSlices(
      SectionLocation location, List<Slice> slices, IoAccount account, BooleanSupplier isCanceled);
}
