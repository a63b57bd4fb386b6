package dev.trivet.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The parameters that journal/splits.py varies between statements, one file for each. */
public final class Experiment {
  private Experiment() {}

  public static long getValue(String name, long defaultValue) {
    Path file = Path.of(System.getProperty("java.io.tmpdir"), "trivet-experiment", name);
    try {
      return Files.exists(file) ? Long.parseLong(Files.readString(file).trim()) : defaultValue;
    } catch (IOException e) {
      return defaultValue;
    }
  }
}
