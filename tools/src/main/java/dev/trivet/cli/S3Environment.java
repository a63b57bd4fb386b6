package dev.trivet.cli;

import dev.trivet.io.external.StoreLocation;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The environment variables of AWS's tools, which are the only source of S3 credentials. */
final class S3Environment {
  static final String DESCRIPTION =
      "S3 uses AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and if they are set AWS_SESSION_TOKEN, AWS_REGION and AWS_ENDPOINT_URL.";

  private S3Environment() {}

  /** Returns the values of those {@link StoreLocation#S3_OPTIONS} that are set. */
  static Map<String, String> readOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    for (String option : StoreLocation.S3_OPTIONS) {
      String suffix = option.toUpperCase(Locale.ROOT);
      Stream.of("AWS_" + suffix + "_S3", "AWS_" + suffix, "AWS_DEFAULT_" + suffix)
          .map(System::getenv)
          .filter(value -> value != null && !value.isEmpty())
          .findFirst()
          .ifPresent(value -> options.put(option, value));
    }
    return options;
  }
}
