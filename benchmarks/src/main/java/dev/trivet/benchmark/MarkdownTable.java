package dev.trivet.benchmark;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A table whose rows are added as format strings, with " | " between the cells. */
public final class MarkdownTable {
  private final List<String> lines = new ArrayList<>();

  public MarkdownTable(String header) {
    lines.add("| " + header + " |");
    lines.add("|" + "---|".repeat(header.split(" \\| ", -1).length));
  }

  /** Formats numbers the same way in every locale. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is no dependency.
  public void addRow(String format, Object... values) {
    lines.add("| " + String.format(Locale.ROOT, format, values) + " |");
  }

  @Override
  public String toString() {
    return String.join("\n", lines) + "\n";
  }
}
