package dev.trivet.cli;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trivet export}. */
@Command(
    name = "export",
    description = {
      "Writes the result of a query as Parquet files, from all workers at once.",
      "LOCATION must be empty. It gets a file _SUCCESS once it has all rows."
    },
    footer =
        "%nExample:%n  trivet export --url postgresql://admin@host:5432/trivet --query 'TABLE sales' s3://lake/sales")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ExportCommand implements Runnable {
  @Mixin private StoreOptions options;

  @Option(
      names = "--query",
      required = true,
      paramLabel = "SQL",
      description = "One SELECT, VALUES or TABLE.")
  private String query;

  @Override
  public void run() {
    options.callProcedure(
        "export", List.of("query=" + query), "exported %s rows to %s files with %s bytes");
  }
}
