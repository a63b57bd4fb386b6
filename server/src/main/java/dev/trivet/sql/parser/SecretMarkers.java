package dev.trivet.sql.parser;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the words after which SQL text may have a secret, whether or not it is valid. */
public final class SecretMarkers {
  private static final String STORE_MARKERS =
      "secret_access_key|session_token(?==)|\\btrivet\\W++(backup|restore|export)";
  private static final Pattern STORE_MARKER =
      Pattern.compile("(" + STORE_MARKERS + ")\\b", Pattern.CASE_INSENSITIVE);
  private static final Pattern ANY_MARKER =
      Pattern.compile(
          "("
              + STORE_MARKERS
              + "|session_token|password|\\bidentified|\\b(create|alter|replace)(\\s++(user|role|login)|(?=\\s*+(/\\*|--))))\\b",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern CREDENTIAL_ASSIGNMENT =
      Pattern.compile(
          "(secret_access_key|session_token)\"?\\s*+[=:]|://(?=[^\\s@]{1,512}+@)",
          Pattern.CASE_INSENSITIVE);

  private SecretMarkers() {}

  /** Returns whether {@code text} may have the credentials of an object store. */
  public static boolean hasStoreCredentials(CharSequence text) {
    return STORE_MARKER.matcher(text).find();
  }

  /**
   * Returns {@code text} without the value of its first credential and all that follows it. The
   * user information of a URL is a credential too.
   */
  public static String cutCredentialValue(String text) {
    Matcher assignment = CREDENTIAL_ASSIGNMENT.matcher(text);
    return assignment.find() ? text.substring(0, assignment.end()) + " [redacted]" : text;
  }

  /** Returns whether {@link #cutCredentialValue} would cut {@code text}. */
  static boolean hasCredentialValue(String text) {
    return CREDENTIAL_ASSIGNMENT.matcher(text).find();
  }

  /** Returns {@code text} up to its first marker of credentials or of a password, if it has one. */
  public static Optional<String> cutBeforeSecret(String text) {
    Matcher marker = ANY_MARKER.matcher(text);
    return marker.find() ? Optional.of(text.substring(0, marker.end())) : Optional.empty();
  }
}
