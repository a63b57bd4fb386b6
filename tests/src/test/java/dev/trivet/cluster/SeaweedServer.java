package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.external.StoreLocation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * SeaweedFS on loopback, with one bucket: {@code weed} on the path, or the program in
 * TRIVET_TEST_WEED.
 */
public final class SeaweedServer implements AutoCloseable {
  private static final List<String> PORT_OPTIONS =
      List.of(
          "s3.port",
          "s3.port.grpc",
          "master.port",
          "master.port.grpc",
          "volume.port",
          "volume.port.grpc",
          "filer.port",
          "filer.port.grpc");

  private final String bucket;
  private final Process server;
  private final Map<String, String> options;

  public SeaweedServer(Path serverDirectory, String bucket) throws IOException {
    this.bucket = bucket;
    Path identities =
        Files.writeString(
            serverDirectory.resolve("s3.json"),
            """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                         "credentials": [{"accessKey": "key", "secretKey": "secret"}]}]}""");
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getenv().getOrDefault("TRIVET_TEST_WEED", "weed"),
                "server",
                "-s3",
                "-s3.config=" + identities,
                "-dir=" + serverDirectory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-s3.ip.bind=127.0.0.1",
                "-s3.port.iceberg=0",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32"));
    int port = FreePorts.findBasePort();
    PORT_OPTIONS.forEach(
        name -> command.add("-" + name + "=" + (port + PORT_OPTIONS.indexOf(name))));
    server =
        new ProcessBuilder(command)
            .directory(serverDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(serverDirectory.resolve("log").toFile())
            .start();
    options =
        Map.of(
            "endpoint_url",
            "http://127.0.0.1:" + port,
            "access_key_id",
            "key",
            "secret_access_key",
            "secret");
    try {
      InProcessCluster.waitUntil("SeaweedFS has created the bucket", this::tryCreateBucket);
    } catch (RuntimeException | AssertionError error) {
      close();
      throw error;
    }
  }

  /** Returns the endpoint and the credentials. */
  public Map<String, String> getOptions() {
    return options;
  }

  /** Returns the options as further arguments of a procedure. */
  public String formatArguments() {
    return options.entrySet().stream()
        .map(option -> ", '" + option.getKey() + "=" + option.getValue() + "'")
        .collect(Collectors.joining());
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
  }

  /** A PUT without a key creates the bucket. */
  private boolean tryCreateBucket() {
    assertThat(server.isAlive()).isTrue();
    try {
      new StoreLocation("s3://" + bucket, options)
          .openStore()
          .writeObject("", 0, InputStream.nullInputStream());
      return true;
    } catch (TrivetException _) {
      return false;
    }
  }
}
