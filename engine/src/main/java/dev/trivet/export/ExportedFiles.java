package dev.trivet.export;

import dev.trivet.io.external.ObjectUpload;
import java.util.List;

/** Complete files that are not yet published, with their total rows and bytes. */
public record ExportedFiles(List<ObjectUpload.Receipt> receipts, long rowCount, long sizeBytes) {
  public static ExportedFiles mergeAll(List<ExportedFiles> parts) {
    return new ExportedFiles(
        parts.stream().flatMap(part -> part.receipts.stream()).toList(),
        parts.stream().mapToLong(ExportedFiles::rowCount).sum(),
        parts.stream().mapToLong(ExportedFiles::sizeBytes).sum());
  }
}
