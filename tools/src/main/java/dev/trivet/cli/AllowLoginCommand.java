package dev.trivet.cli;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Credential;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.node.Node;
import dev.trivet.node.NodeConfig;
import dev.trivet.session.LoginGuard;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "allow-login",
    description = {
      "Let a superuser log in to a coordinator without a lease, or a user read all its metrics.",
      "Run it on that running coordinator's machine. The password is still checked.",
      "See docs/guarantees.md."
    },
    footer = {"", "Example:", "  trivet allow-login --config /etc/trivet/coordinator.toml trivet"})
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class AllowLoginCommand implements Runnable {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  @Mixin CoordinatorConfigOption configOption;

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "How long the exemption lasts (default: ${DEFAULT-VALUE}). 0 ends it.")
  int minuteCount = 60;

  @Parameters(paramLabel = "USER", description = "The name of an existing user.")
  String userName;

  @Override
  public void run() {
    if (minuteCount < 0) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "--minutes is " + minuteCount + "; expected 0 or more");
    }
    NodeConfig config = configOption.readConfig();
    Disk disk = CoordinatorConfigOption.openDisk(config);
    if (minuteCount == 0) {
      LoginGuard.revokeLogin(disk, userName);
      return;
    }
    LoginGuard.allowLogin(
        disk,
        userName,
        fetchUserId(config),
        System.currentTimeMillis() + Duration.ofMinutes(minuteCount).toMillis());
  }

  /** The coordinator's published address may belong to its successor, so it dials this machine. */
  private long fetchUserId(NodeConfig config) {
    InetSocketAddress address = new InetSocketAddress(config.listenHost(), config.address().port());
    if (!address.isUnresolved() && address.getAddress().isAnyLocalAddress()) {
      address = new InetSocketAddress(InetAddress.getLoopbackAddress(), address.getPort());
    }
    Credential secret = Credential.ofClusterSecret(Node.readSecret(config.secretFile()));
    try (Transport transport =
        new Transport(
            new TransportConfig(
                "allow-login-" + UUID.randomUUID(), 1, null, secret, 1, config.tls()))) {
      transport.setAddress(config.getNodeId(), address);
      return Futures.await(
          transport.call(config.getNodeId(), new LoginGuard.GetUserId(userName)), REPLY_TIMEOUT);
    } catch (TrivetException e) {
      if (e.getSqlState() == SqlState.UNDEFINED_OBJECT) {
        throw e;
      }
      if (e.getSqlState() == SqlState.CANNOT_CONNECT_NOW) {
        throw new TrivetException(
            e.getSqlState(),
            "cannot look up user \"%s\": %s is still starting; run the command again"
                .formatted(userName, config.getNodeId()),
            e);
      }
      throw new TrivetException(
          e.getSqlState(),
          "cannot look up user \"%s\" on %s, which must run on this machine: %s"
              .formatted(userName, config.getNodeId(), e.getMessage()),
          e);
    }
  }
}
