package dev.trivet.catalog;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.saslprep.SASLprep;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.stringprep.Option;
import com.ongres.stringprep.Profile;
import com.ongres.stringprep.Tables;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What the server keeps of a password: enough to check a SCRAM-SHA-256 proof, not to make one. */
public record PasswordVerifier(
    int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  /** Normalizing a password takes time that is quadratic in its length. */
  public static final int MAX_PASSWORD_LENGTH = 1024;

  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;
  private static final int KEY_BITS = 256;
  private static final char ZERO_WIDTH_SPACE = 0x200B;
  private static final Pattern STORED_FORM =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9]\\d{0,4}):(%1$s{22}==)\\$(%1$s{43}=):(%1$s{43}=)"
              .formatted("[A-Za-z0-9+/]"));
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final byte[] PROCESS_KEY = ScramFunctions.salt(32, RANDOM);

  public static PasswordVerifier create(String password) {
    if (password.length() > MAX_PASSWORD_LENGTH) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the password exceeds the limit of " + MAX_PASSWORD_LENGTH + " characters");
    }
    return derive(password, ScramFunctions.salt(SALT_BYTES, RANDOM), ITERATION_COUNT);
  }

  /**
   * Returns the verifier of {@code user}. Without one, no password matches, and the salt is stable
   * for {@code userName}, so that a login with an unknown name looks like one with a wrong
   * password.
   */
  public static PasswordVerifier forLogin(String userName, Optional<User> user) {
    byte[] digest = ScramFunctions.hmac(SCRAM_SHA_256, PROCESS_KEY, userName.getBytes(UTF_8));
    return user.flatMap(known -> parse(known.verifier()))
        .orElse(
            new PasswordVerifier(
                ITERATION_COUNT, Arrays.copyOf(digest, SALT_BYTES), PROCESS_KEY, PROCESS_KEY));
  }

  /** Parses the form that {@link #format} returns, which is PostgreSQL's. */
  public static Optional<PasswordVerifier> parse(String text) {
    Matcher matcher = STORED_FORM.matcher(text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    Base64.Decoder decoder = Base64.getDecoder();
    return Optional.of(
        new PasswordVerifier(
            Integer.parseInt(matcher.group(1)),
            decoder.decode(matcher.group(2)),
            decoder.decode(matcher.group(3)),
            decoder.decode(matcher.group(4))));
  }

  public String format() {
    Base64.Encoder encoder = Base64.getEncoder();
    return "SCRAM-SHA-256$%d:%s$%s:%s"
        .formatted(
            iterationCount,
            encoder.encodeToString(salt),
            encoder.encodeToString(storedKey),
            encoder.encodeToString(serverKey));
  }

  public boolean matchesPassword(String password) {
    return !password.isEmpty()
        && password.length() <= MAX_PASSWORD_LENGTH
        && MessageDigest.isEqual(derive(password, salt, iterationCount).storedKey, storedKey);
  }

  private static PasswordVerifier derive(String password, byte[] salt, int iterationCount) {
    byte[] saltedPassword;
    try {
      saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(
                  new PBEKeySpec(
                      normalizePassword(password).toCharArray(), salt, iterationCount, KEY_BITS))
              .getEncoded();
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException("the JDK lacks PBKDF2WithHmacSHA256", error);
    }
    byte[] clientKey = ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword);
    return new PasswordVerifier(
        iterationCount,
        salt,
        ScramFunctions.storedKey(SCRAM_SHA_256, clientKey),
        ScramFunctions.serverKey(SCRAM_SHA_256, saltedPassword));
  }

  /** Applies libpq's variant of SASLprep, which keeps a password that the profile refuses. */
  private static String normalizePassword(String password) {
    String spaced = password.replace(ZERO_WIDTH_SPACE, ' ');
    if (spaced.codePoints().allMatch(Tables::mapToNothing)) {
      return password;
    }
    try {
      return Normalizer.normalize(
          new UnnormalizedProfile().prepareStored(spaced), Normalizer.Form.NFKC);
    } catch (IllegalArgumentException _) {
      return password;
    }
  }

  /** libpq checks the characters before it normalizes them. */
  private static final class UnnormalizedProfile implements Profile {
    private final Profile standard = new SASLprep();

    @Override
    public Set<Option> profile() {
      Set<Option> options = EnumSet.copyOf(standard.profile());
      options.remove(Option.NORMALIZE_KC);
      return options;
    }

    @Override
    public int[] additionalMappingTable(int codePoint) {
      return standard.additionalMappingTable(codePoint);
    }
  }
}
