package dev.trivet.cli;

import java.util.List;

/** A service through which an optional module adds commands to {@code trivet}. */
public interface CommandProvider {
  /** Returns classes that have picocli's {@code Command} annotation. */
  List<Class<?>> getCommandClasses();
}
