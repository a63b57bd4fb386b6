package dev.trivet.cli;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.LoginGuard;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "allow-login",
    description = {
      "Let a superuser log in to a coordinator without a lease, or a user read all its metrics.",
      "Run it on that coordinator's machine. The password is still checked. See docs/guarantees.md."
    },
    footer = {"", "Example:", "  trivet allow-login --config /etc/trivet/coordinator.toml trivet"})
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class AllowLoginCommand implements Runnable {
  @Mixin CoordinatorConfigOption configOption;

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "How long the exemption lasts (default: ${DEFAULT-VALUE}). 0 ends it.")
  int minuteCount = 60;

  @Parameters(paramLabel = "USER", description = "The name of a user who has not been dropped.")
  String userName;

  @Override
  public void run() {
    if (minuteCount < 0) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "--minutes is " + minuteCount + "; expected 0 or more");
    }
    LoginGuard.allowLogin(
        CoordinatorConfigOption.openDisk(configOption.readConfig()),
        userName,
        minuteCount == 0
            ? 0
            : System.currentTimeMillis() + Duration.ofMinutes(minuteCount).toMillis());
  }
}
