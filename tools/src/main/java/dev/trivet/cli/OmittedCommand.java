package dev.trivet.cli;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import picocli.CommandLine.Command;

/** Replaces a command that the server package omits. */
@Command(description = "Not in this server package; the full package has it.")
record OmittedCommand(String name) implements Runnable {
  @Override
  public void run() {
    throw new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "this server package omits \"trivet %s\"; use the full package, which \"./trivet package\" writes"
            .formatted(name));
  }
}
