package dev.trivet.cli;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code trivet backup}. */
@Command(
    name = "backup",
    description = {
      "Copies one snapshot of all tables, views, roles and grants while the cluster runs.",
      "It copies only the files that LOCATION lacks."
    },
    footer =
        "%nExample:%n  trivet backup --url postgresql://admin@host:5432/trivet /mnt/backups/trivet")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BackupCommand implements Runnable {
  @Mixin private StoreOptions options;

  @Override
  public void run() {
    options.callProcedure(
        "backup",
        List.of(),
        "backed up the snapshot of %s: copied %s files with %s bytes, reused %s bytes");
  }
}
