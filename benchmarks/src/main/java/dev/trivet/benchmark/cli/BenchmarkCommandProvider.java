package dev.trivet.benchmark.cli;

import dev.trivet.cli.CommandProvider;
import java.util.List;

/** Adds this module's commands to {@code trivet}. */
public final class BenchmarkCommandProvider implements CommandProvider {
  @Override
  public List<Class<?>> getCommandClasses() {
    return List.of(DemoCommand.class, BenchmarkCommand.class);
  }
}
