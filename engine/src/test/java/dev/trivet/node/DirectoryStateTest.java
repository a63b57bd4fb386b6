package dev.trivet.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.node.DiskMessages.KnownDisks;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryStateTest {
  private static final DiskRecord RECORDED = new DiskRecord("/data", 5_000_007, "disk");

  @ParameterizedTest
  @CsvSource({
    "/data, 5000007, disk, recorded id",
    "/data, 0, disk, recorded id",
    "/data, 4000009, disk, recorded id",
    "/data, 6000001, other, own id",
    "/data, 5000007, other, generation 6",
    "/copy, 5000007, other, generation 6",
    "/data, 0, other, refused",
    "/data, 4000009, other, refused",
    "/data, 5000008, other, refused",
    "/added, 4000009, other, own id",
    "/added, 0, disk, refused"
  })
  void comparesWithTheRecord(String directory, long diskId, String fileSystemId, String expected) {
    assertThat(
            describeChoice(
                new DirectoryState(
                    new DiskRecord(directory, diskId, fileSystemId), Set.of(), false, false),
                new KnownDisks(List.of(RECORDED), true, false, Map.of())))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, false, generation 0",
    "false, true, false, generation 0",
    "false, false, true, generation 0",
    "false, false, false, refused"
  })
  void acceptsOnlyUpgradesAndNewWorkersWithoutAnIdOrARecord(
      boolean hasDataFiles, boolean isFromEarlierRelease, boolean isNewWorker, String expected) {
    assertThat(
            describeChoice(
                new DirectoryState(
                    new DiskRecord("/data", 0, "disk"),
                    Set.of(),
                    hasDataFiles,
                    isFromEarlierRelease),
                new KnownDisks(List.of(), true, isNewWorker, Map.of())))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, generation 6", "true, refused"})
  void acceptsOnlyAnEmptyDiskThatIsMountedOnTheRecordedFileSystem(
      boolean hasDataFiles, String expected) {
    assertThat(
            describeChoice(
                new DirectoryState(
                    new DiskRecord("/data", 0, "other"), Set.of("disk"), hasDataFiles, false),
                new KnownDisks(List.of(RECORDED), true, false, Map.of())))
        .isEqualTo(expected);
  }

  private static String describeChoice(DirectoryState state, KnownDisks known) {
    OptionalLong choice = state.chooseId(known);
    if (choice.isEmpty()) {
      return "refused";
    }
    long diskId = choice.getAsLong();
    if (diskId == RECORDED.diskId()) {
      return "recorded id";
    }
    return diskId == state.observed().diskId()
        ? "own id"
        : "generation " + DiskIdFile.getGeneration(diskId);
  }
}
