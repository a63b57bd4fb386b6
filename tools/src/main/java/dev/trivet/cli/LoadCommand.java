package dev.trivet.cli;

import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.LoadResult;
import dev.trivet.loader.StagedInputs;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code trivet load}. */
@Command(
    name = "load",
    sortOptions = false,
    description = {
      "Loads CSV, TSV, gzip, Zstandard and Parquet files into a table as one atomic load.",
      "Exit status 0 means that the rows are on disk on two nodes."
    },
    footer = "%nExample:%n  trivet load --url postgresql://user@host:5432/trivet sales day1/")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class LoadCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Option(
      names = "--url",
      required = true,
      description =
          "The coordinators' PostgreSQL URL. The password comes from PGPASSWORD or a password file.")
  private String url;

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      description = "Makes a retry safe: a label that is already committed is not loaded again.")
  private @Nullable String label;

  @Option(
      names = "--create",
      description = "Creates a missing table with types that fit all files.")
  private boolean create;

  @Option(names = "--replace", description = "Replaces the table's rows, in the same commit.")
  private boolean replace;

  @Option(names = "--allow-empty", description = "Lets --replace leave the table without rows.")
  private boolean allowEmpty;

  @Option(
      names = "--ignore-table-log",
      description = "Loads files of an Iceberg, Delta Lake or similar table, even superseded ones.")
  private boolean ignoreTableLog;

  @Option(names = "--skip-unknown-columns", description = "Ignores columns that the table lacks.")
  private boolean skipUnknownColumns;

  @Option(names = "--no-header", description = "Fields are in the table's column order.")
  private boolean noHeader;

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "The line of the header; those above it are skipped. Default: detected.")
  private @Nullable Integer headerLine;

  @Option(
      names = "--allow-rounding",
      description = "Lets a column's type round or truncate values.")
  private boolean allowRounding;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "Default: a comma, semicolon, tab or '|', whichever the header has.")
  private @Nullable Character delimiter;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "The unquoted text of NULL. Default: an empty field.")
  private String nullText = "";

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The encoding of a file without a byte-order mark. Default: UTF-8.")
  private Charset encoding = StandardCharsets.UTF_8;

  @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read 01/02/2024.")
  private FileOptions.@Nullable DateOrder dateOrder;

  @Option(names = "--decimal-separator", paramLabel = ".|,", description = "How to read 1,234.")
  private @Nullable Character decimalSeparator;

  @Option(names = "--keep-blank-rows", description = "Loads a row of empty fields as NULLs.")
  private boolean keepBlankRows;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one per core.")
  private int threadCount = LoadRequest.getDefaultThreadCount();

  @Parameters(index = "0", paramLabel = "TABLE", description = "The table to load into.")
  private String table;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = {
        "Files, directories, s3://bucket/key or s3://bucket/prefix, or - for standard input.",
        S3Environment.DESCRIPTION
      })
  private List<String> inputs;

  @Override
  public void run() {
    checkOptions();
    FileOptions options =
        new FileOptions(
            !noHeader,
            headerLine,
            delimiter,
            nullText,
            encoding,
            dateOrder,
            decimalSeparator,
            keepBlankRows,
            skipUnknownColumns,
            allowRounding,
            allowEmpty,
            ignoreTableLog);
    LoadRequest request =
        new LoadRequest(url, table, List.of(), label, create, options, threadCount, replace);
    long startNanos = System.nanoTime();
    LoadResult result;
    try (ProgressBar progress = new ProgressBar(spec.commandLine().getErr())) {
      result =
          StagedInputs.loadArguments(
              request, inputs, System.in, S3Environment.readOptions(), progress);
    }
    spec.commandLine()
        .getOut()
        .println(
            result.alreadyCommitted()
                ? "%s is already committed; nothing was loaded again."
                    .formatted(
                        label == null
                            ? "The label in trivet.load_label"
                            : "Label \"" + label + "\"")
                : "Loaded %,d rows from %,d files into %s in %.1f s."
                    .formatted(
                        result.rowCount(),
                        result.fileCount(),
                        table,
                        (System.nanoTime() - startNanos) / 1e9));
  }

  private void checkOptions() {
    if (threadCount < 1 || threadCount > 1024) {
      throw new ParameterException(spec.commandLine(), "--threads must be from 1 to 1024");
    }
    if (decimalSeparator != null && decimalSeparator != '.' && decimalSeparator != ',') {
      throw new ParameterException(spec.commandLine(), "--decimal-separator must be '.' or ','");
    }
    if (headerLine != null && (headerLine < 1 || noHeader)) {
      throw new ParameterException(
          spec.commandLine(), "--header-line must be at least 1, and excludes --no-header");
    }
    if (label != null && label.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "--label must not be empty");
    }
  }
}
