package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.GeneratorBenchmark;
import dev.trivet.benchmark.SiltmarkWorkload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code trivet benchmark generator} command. */
@Command(
    name = "generator",
    description =
        "Measure the CPU time for each row of Siltmark's generator and of its oracle, on samples of their work.",
    footer = {"", "Example:", "  trivet benchmark generator --scale-factor 30000"})
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class GeneratorCommand implements Runnable {
  @Spec CommandSpec spec;
  @Mixin BenchmarkCommand.ScaleOption scale;
  @Mixin BenchmarkCommand.SeedOption seed;

  @Override
  public void run() {
    new GeneratorBenchmark(
            new SiltmarkWorkload(scale.getValue(), seed.value), spec.commandLine().getOut())
        .printReport();
  }
}
