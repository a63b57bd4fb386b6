package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/** Creates a certificate with the JDK's keytool, because the JDK has no API that signs one. */
public final class SelfSignedCertificate {
  private static final String ALIAS = "trivet";

  /** Protects nothing: the key store exists briefly, in a directory that only its owner reads. */
  private static final String STORE_PASSWORD = "temporary";

  private SelfSignedCertificate() {}

  /** Writes a PEM certificate that names {@code hosts}, and its unencrypted PKCS #8 key. */
  public static void create(List<String> hosts, Path certificateFile, Path keyFile) {
    try {
      Path storeFile = Files.createTempDirectory("trivet-").resolve("store.p12");
      try {
        runKeytool(hosts, storeFile);
        char[] password = STORE_PASSWORD.toCharArray();
        KeyStore store = KeyStore.getInstance(storeFile.toFile(), password);
        writePem(keyFile, "PRIVATE KEY", store.getKey(ALIAS, password).getEncoded());
        writePem(certificateFile, "CERTIFICATE", store.getCertificate(ALIAS).getEncoded());
      } finally {
        Files.deleteIfExists(storeFile);
        Files.delete(storeFile.getParent());
      }
    } catch (IOException | GeneralSecurityException e) {
      throw new TrivetException(
          SqlState.SYSTEM_ERROR, "cannot create " + certificateFile + ": " + e.getMessage(), e);
    }
  }

  private static void runKeytool(List<String> hosts, Path storeFile) throws IOException {
    String names =
        hosts.stream()
            .map(host -> (host.matches("[0-9.]+") ? "ip:" : "dns:") + host)
            .collect(Collectors.joining(","));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-alias", ALIAS, "-dname", "CN=trivet", "-validity", "3650"));
    command.addAll(List.of("-ext", "san=" + names, "-storepass", STORE_PASSWORD));
    command.addAll(List.of("-keystore", storeFile.toString()));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (Futures.await(keytool.onExit()).exitValue() != 0) {
      throw new IOException(output.strip());
    }
  }

  private static void writePem(Path file, String label, byte[] contents) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents);
    ClusterDirectory.writeFile(
        file, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }
}
