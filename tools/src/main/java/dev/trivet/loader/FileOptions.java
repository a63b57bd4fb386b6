package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * How files are read.
 *
 * @param header whether a row names the columns; if not, fields are in the table's column order
 * @param headerLine the 1-based line of the header; null to detect it
 * @param delimiter null to detect it
 * @param charset the encoding of a file without a byte-order mark
 * @param dateOrder null to refuse a date such as 01/02/2024
 * @param decimalSeparator null to refuse a number such as 1,234
 * @param keepBlankRows whether a row of empty fields is data
 * @param allowRounding whether a column's type may round or truncate a value
 * @param allowEmpty whether files without any row may replace a table's rows
 * @param ignoreTableLog whether files inside a table of a format such as Iceberg may be loaded
 */
public record FileOptions(
    boolean header,
    @Nullable Integer headerLine,
    @Nullable Character delimiter,
    String nullText,
    Charset charset,
    @Nullable DateOrder dateOrder,
    @Nullable Character decimalSeparator,
    boolean keepBlankRows,
    boolean skipUnknownColumns,
    boolean allowRounding,
    boolean allowEmpty,
    boolean ignoreTableLog) {
  public static final FileOptions DEFAULT =
      new FileOptions(true, null, null, "", UTF_8, null, null, false, false, false, false, false);

  FileOptions withoutRounding() {
    return new FileOptions(
        header,
        headerLine,
        delimiter,
        nullText,
        charset,
        dateOrder,
        decimalSeparator,
        keepBlankRows,
        skipUnknownColumns,
        false,
        allowEmpty,
        ignoreTableLog);
  }

  /** The order of day and month in a date that ends with its year. */
  public enum DateOrder {
    DMY,
    MDY
  }
}
