package dev.trivet.pgwire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ClientFirstMessage;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ServerFinalMessage;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.exception.ScramParseException;
import dev.trivet.catalog.PasswordVerifier;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Optional;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. */
final class ScramExchange {
  static final String MECHANISM = SCRAM_SHA_256.getName();

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_LENGTH = 24;
  private static final String PROOF_PREFIX = ",p=";

  private final PasswordVerifier verifier;
  private final String gs2Header;
  private final String clientFirstBare;
  private final ServerFirstMessage serverFirst;

  ScramExchange(PasswordVerifier verifier, String clientFirstText) {
    this.verifier = verifier;
    // The startup message has the user name. The parser needs one, which libpq leaves empty.
    ClientFirstMessage clientFirst =
        parseClientFirst(clientFirstText.replaceFirst(",n=[^,]*,", ",n=*,"));
    int bareStart = clientFirstText.indexOf(',', clientFirstText.indexOf(',') + 1) + 1;
    gs2Header = clientFirstText.substring(0, bareStart);
    clientFirstBare = clientFirstText.substring(bareStart);
    serverFirst =
        new ServerFirstMessage(
            clientFirst.getClientNonce(),
            ScramFunctions.nonce(NONCE_LENGTH, RANDOM),
            Base64.getEncoder().encodeToString(verifier.salt()),
            verifier.iterationCount());
  }

  String getServerFirstMessage() {
    return serverFirst.toString();
  }

  /** Returns the server's final message if {@code clientFinal} proves the password. */
  Optional<String> verifyProof(String clientFinal) {
    String expectedPrefix =
        "c=%s,r=%s"
            .formatted(
                Base64.getEncoder().encodeToString(gs2Header.getBytes(UTF_8)),
                serverFirst.getNonce());
    if (!clientFinal.startsWith(expectedPrefix + PROOF_PREFIX)) {
      throw createViolation("the channel binding or nonce does not match");
    }
    byte[] proof =
        decodeProof(clientFinal.substring(expectedPrefix.length() + PROOF_PREFIX.length()));
    String transcript = String.join(",", clientFirstBare, serverFirst.toString(), expectedPrefix);
    if (proof.length != verifier.storedKey().length
        || !ScramFunctions.verifyClientProof(
            SCRAM_SHA_256, proof, verifier.storedKey(), transcript)) {
      return Optional.empty();
    }
    byte[] signature =
        ScramFunctions.serverSignature(SCRAM_SHA_256, verifier.serverKey(), transcript);
    return Optional.of(new ServerFinalMessage(signature).toString());
  }

  private static ClientFirstMessage parseClientFirst(String text) {
    try {
      ClientFirstMessage message = ClientFirstMessage.parseFrom(text);
      if (message.isChannelBindingRequired()) {
        throw createViolation("channel binding was not offered");
      }
      return message;
    } catch (ScramParseException | IllegalArgumentException | IndexOutOfBoundsException error) {
      throw createViolation(String.valueOf(error.getMessage()));
    }
  }

  private static byte[] decodeProof(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw createViolation("the proof is not Base64");
    }
  }

  private static TrivetException createViolation(String problem) {
    return new TrivetException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message: " + problem);
  }
}
