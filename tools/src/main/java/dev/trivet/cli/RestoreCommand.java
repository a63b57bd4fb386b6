package dev.trivet.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trivet restore}. */
@Command(
    name = "restore",
    description = {
      "Restores the newest backup into a running cluster of any size.",
      "It is one transaction, and fails if a table or view already exists."
    },
    footer =
        "%nExample:%n  trivet restore --url postgresql://admin@host:5432/trivet /mnt/backups/trivet")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RestoreCommand implements Runnable {
  @Mixin private StoreOptions options;

  @Option(
      names = "--table",
      arity = "1..*",
      paramLabel = "NAME",
      description = "Restores only these tables. A name without a schema is in public.")
  private List<String> tableNames = new ArrayList<>();

  @Override
  public void run() {
    options.callProcedure(
        "restore",
        tableNames.stream().map(name -> "table=" + name).toList(),
        "restored the snapshot of %s: %s tables with %s rows");
  }
}
