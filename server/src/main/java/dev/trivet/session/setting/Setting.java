package dev.trivet.session.setting;

import java.util.function.UnaryOperator;

/**
 * The definition of a session setting.
 *
 * @param normalizer validates a value and returns the form that SHOW prints
 * @param reported whether the protocol sends each new value to the client
 */
public record Setting(
    String name, String defaultValue, UnaryOperator<String> normalizer, boolean reported) {
  Setting(String name, String defaultValue, UnaryOperator<String> normalizer) {
    this(name, defaultValue, normalizer, false);
  }

  Setting withReporting() {
    return new Setting(name, defaultValue, normalizer, true);
  }
}
