package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import dev.trivet.catalog.raft.CatalogEntry.Outcome;
import dev.trivet.catalog.raft.CatalogEntry.Part;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CatalogImageTest {
  private static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, false)),
          TableLayout.Distribution.RANDOM,
          List.of());
  private static final Change CREATE_TABLE = new Change.CreateTable(1, "t", LAYOUT);
  private static final Change INITIALIZE =
      new Change.Initialize(
          Placement.create(List.of(new Placement.Node("w", "host", 1))),
          User.createAdministrator("admin", "verifier"));

  private CatalogImage image = CatalogImage.EMPTY;

  @Test
  void conflictRejectsTheWholeEntry() {
    applyChanges(CREATE_TABLE);
    Outcome outcome = applyChanges(new Change.CreateTable(2, "u", LAYOUT), CREATE_TABLE);
    assertThat(outcome.sqlState()).isEqualTo(SqlState.DUPLICATE_TABLE);
    assertThat(image.state().tables()).containsOnlyKeys("t");
  }

  @Test
  void partsTakeEffectWithTheLastOneAlsoAcrossASnapshot() {
    long loadId = beginLoad();
    assertThat(applyPart(new Part(loadId, 0, 2), CREATE_TABLE).sqlState()).isNull();
    assertThat(image.state().tables()).isEmpty();
    image = StoredFormat.decode(StoredFormat.encode(image), CatalogImage.class);
    applyPart(new Part(loadId, 1, 2), new Change.CreateTable(2, "u", LAYOUT));
    assertThat(image.state().tables()).containsOnlyKeys("t", "u");
    assertThat(image.partsByLoadId()).isEmpty();
  }

  @Test
  void partsAreDiscardedWithTheirLoadOrAfterAConflict() {
    long loadId = beginLoad();
    applyPart(new Part(loadId, 0, 2), CREATE_TABLE);
    assertThat(applyPart(new Part(loadId, 1, 2), CREATE_TABLE).sqlState())
        .isEqualTo(SqlState.DUPLICATE_TABLE);
    assertThat(image.partsByLoadId()).isEmpty();

    applyPart(new Part(loadId, 0, 2), CREATE_TABLE);
    applyChanges(new Change.AbortLoads(List.of(loadId)));
    assertThat(image.partsByLoadId()).isEmpty();
    assertThat(applyPart(new Part(loadId, 1, 2), new Change.CreateTable(2, "u", LAYOUT)).sqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(image.state().tables()).isEmpty();
  }

  @Test
  void repeatedEntryKeepsItsFirstOutcome() {
    CatalogEntry accepted = createEntry(CREATE_TABLE);
    CatalogEntry rejected = createEntry(CREATE_TABLE);
    List<Outcome> outcomes = List.of(applyEntry(accepted), applyEntry(rejected));
    applyChanges(new Change.DropTable(1, false));
    assertThat(List.of(applyEntry(accepted), applyEntry(rejected))).isEqualTo(outcomes);
    assertThat(image.state().tables()).isEmpty();
  }

  @Test
  void entryThatOutlivesItsOutcomeIsNotAppliedAgain() {
    CatalogEntry entry = createEntry(CREATE_TABLE);
    applyEntry(entry);
    applyChanges(new Change.DropTable(1, false));
    for (int i = 0; i < CatalogImage.MAX_OUTCOME_COUNT; i++) {
      applyChanges();
    }
    assertThat(applyEntry(entry).sqlState()).isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    assertThat(image.state().tables()).isEmpty();
  }

  @Test
  void viewsProtectTheirDependencies() {
    applyChanges(CREATE_TABLE, createView("a", "t"), createView("b", "a"));
    assertThat(applyChanges(createView("a", "b")).message()).contains("depend on itself");
    assertThat(applyChanges(new Change.DropTable(1, false)).sqlState())
        .isEqualTo(SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
    applyChanges(new Change.DropTable(1, true));
    assertThat(image.state().views()).isEmpty();
    assertThat(applyChanges(createView("a", "t")).sqlState()).isEqualTo(SqlState.UNDEFINED_TABLE);
  }

  @Test
  void lastSuperuserStays() {
    applyChanges(INITIALIZE);
    assertThat(applyChanges(new Change.DropUser("admin")).message()).contains("one superuser");
  }

  @Test
  void epochFencesEntries() {
    applyChanges(INITIALIZE, new Change.ReplaceNodes(List.of()));
    assertThat(applyChanges(new Change.RequireEpoch(1)).sqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(applyChanges(new Change.RequireEpoch(2)).sqlState()).isNull();
  }

  @Test
  void storedImageIsCheckedAndVersioned() {
    applyChanges(INITIALIZE, CREATE_TABLE, createView("a", "t"));
    byte[] bytes = StoredFormat.encode(image);
    assertThat(StoredFormat.decode(bytes, CatalogImage.class))
        .usingRecursiveComparison()
        .isEqualTo(image);
    bytes[3] = 99;
    assertThatThrownBy(() -> StoredFormat.decode(bytes, CatalogImage.class))
        .hasMessageContaining("format version 99");
    bytes[bytes.length / 2] ^= 1;
    assertThatThrownBy(() -> StoredFormat.decode(bytes, CatalogImage.class))
        .hasMessageContaining("checksum");
  }

  private static Change createView(String name, String dependency) {
    return new Change.CreateView(new View(name, "", List.of("id"), List.of(dependency)), true);
  }

  private long beginLoad() {
    return applyChanges(
            new Change.BeginLoad(
                new LoadRecord(0, 0, "", null, "c", 0, true, false, LoadRecord.State.RUNNING, 0)))
        .version();
  }

  private Outcome applyPart(Part part, Change change) {
    return applyEntry(
        new CatalogEntry(UUID.randomUUID(), 0, image.state().version(), List.of(change), 0, part));
  }

  private CatalogEntry createEntry(Change... changes) {
    return new CatalogEntry(
        UUID.randomUUID(), 0, image.state().version(), List.of(changes), 0, null);
  }

  private Outcome applyChanges(Change... changes) {
    return applyEntry(createEntry(changes));
  }

  private Outcome applyEntry(CatalogEntry entry) {
    CatalogImage.Transition transition = image.applyEntry(entry);
    image = transition.image();
    return transition.outcome();
  }
}
