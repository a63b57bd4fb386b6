package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeclareGoneTest extends RaftGroupFixture {
  private static final String DECLARATIONS = "gone-coordinators";
  private static final int SERVICE_USER_ID = 65534;

  /** Followers send each other nothing, and the declared one never restarts. */
  @Test
  void declarationEndsOnceTheCoordinatorAnswers() {
    startGroup("");
    List<String> nodeIds = waitForRoles();
    RestartGuard.declareGone(members.get(nodeIds.get(1)).disk(), nodeIds.get(2));
    Path declaration = directory.resolve(nodeIds.get(1), DECLARATIONS, nodeIds.get(2));
    waitUntil(() -> Files.notExists(declaration));
    assertViews(memberIds, "");
  }

  /** Only root can give the data directory another owner. */
  @Test
  void declarationBelongsToTheOwnerOfTheDataDirectory() throws IOException {
    Disk disk = new Disk(directory.resolve(FIRST));
    if (System.getProperty("user.name").equals("root")) {
      Files.setAttribute(disk.getRoot(), "unix:uid", SERVICE_USER_ID);
    }
    RestartGuard.declareGone(disk, THIRD);
    assertThat(Files.getOwner(disk.getRoot().resolve(DECLARATIONS)))
        .isEqualTo(Files.getOwner(disk.getRoot()));
  }

  @Test
  void declarationThatCannotBeDeletedLocksNoCoordinatorOut() throws IOException {
    Files.createDirectories(directory.resolve(FIRST, DECLARATIONS, THIRD, "entry"));
    startGroup("");
    createView(THIRD, "kept");
    assertViews(memberIds, "kept");
  }
}
