package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.CpuAffinity;
import dev.trivet.node.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of a local cluster: cluster.json, the two secrets, and a directory for each node with
 * its configuration, log, process identifier and disks.
 */
record ClusterDirectory(Path root) {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  private static final int SECRET_BYTES = 24;

  /** Creates the directory if needed. Its real path identifies the cluster's processes. */
  static ClusterDirectory create(Path path) {
    try {
      createDirectory(path.toAbsolutePath());
      return new ClusterDirectory(path.toRealPath());
    } catch (IOException e) {
      throw new TrivetException(SqlState.IO_ERROR, "cannot create directory " + path + ": " + e, e);
    }
  }

  static ClusterDirectory open(Path path) {
    if (!new ClusterDirectory(path).hasCluster()) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE, path + " holds no cluster; \"trivet cluster up\" creates one");
    }
    return create(path);
  }

  /** Replaces a file atomically and durably. Only its owner can read it. */
  static void writeFile(Path file, String contents) {
    replaceFile(file, contents, true);
  }

  /** Replaces a file that describes a running process, so a power loss may discard it. */
  static void writeProcessFile(Path file, String contents) {
    replaceFile(file, contents, false);
  }

  boolean hasCluster() {
    return Files.exists(getSettingsFile());
  }

  /** Excludes other launcher processes until the channel is closed. */
  FileChannel acquireLock() throws IOException {
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    var _ = channel.lock();
    return channel;
  }

  ClusterSettings readSettings() {
    try {
      return JSON.readValue(getSettingsFile(), ClusterSettings.class);
    } catch (JacksonException e) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "cannot read " + getSettingsFile() + ": " + e.getOriginalMessage(),
          e);
    }
  }

  void writeSettings(ClusterSettings settings) {
    writeFile(getSettingsFile(), JSON.writeValueAsString(settings));
  }

  /** Returns the cores of this machine that the nodes divide, if the profile pins them. */
  List<Integer> readCores() {
    try {
      return CpuAffinity.parseCores(Files.readString(getCoresFile()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + getCoresFile(), e);
    }
  }

  void writeCores(List<Integer> cores) {
    writeFile(getCoresFile(), CpuAffinity.formatCores(cores) + "\n");
  }

  void createMissingSecrets() {
    for (Path file : new Path[] {getSecretFile(), getPasswordFile()}) {
      if (!Files.exists(file)) {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        writeFile(file, HexFormat.of().formatHex(secret) + "\n");
      }
    }
  }

  Path getSecretFile() {
    return root.resolve("cluster-secret");
  }

  Path getPasswordFile() {
    return root.resolve("admin-password");
  }

  Path getCertificateFile() {
    return root.resolve("node.crt");
  }

  Path getKeyFile() {
    return root.resolve("node.key");
  }

  String readPassword() {
    return Node.readPassword(getPasswordFile());
  }

  Path getNodeDirectory(String nodeId) {
    return root.resolve("nodes").resolve(nodeId);
  }

  private static void replaceFile(Path file, String contents, boolean durable) {
    try {
      Path directory = file.toAbsolutePath().resolveSibling("");
      createDirectory(directory);
      Path temporary = Files.writeString(Files.createTempFile(directory, null, null), contents);
      if (durable) {
        syncPath(temporary);
      }
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      if (durable) {
        syncPath(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  /** Creates a directory and its missing parents, durably and for their owner only. */
  private static void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncPath(parent);
    }
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private Path getCoresFile() {
    return root.resolve("cores");
  }

  private Path getSettingsFile() {
    return root.resolve("cluster.json");
  }
}
