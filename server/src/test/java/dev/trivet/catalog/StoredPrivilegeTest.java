package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.columnar.DataType;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StoredPrivilegeTest {
  private static final long TABLE_ID = 10;
  private static final long OWNER_ID = 4;

  /** The stored facts must hold when they are listed, and must fail once the privilege is lost. */
  @ParameterizedTest
  @EnumSource(names = {"INSERT", "OWN"})
  void storedFactsImplyThePrivilege(Privilege privilege) {
    Precondition.RetainedPrivilege retained =
        new Precondition.RetainedPrivilege(1, TABLE_ID, privilege);
    Random random = new Random(1);
    CatalogState state = createState();
    int lossCount = 0;
    for (int step = 0; step < 2000; step++) {
      CatalogState next =
          state.applyChanges(List.of(new Change.EditObjects(List.of(chooseEdit(state, random)))));
      if (retained.holdsIn(state)) {
        List<Precondition> facts = retained.listStoredForms(state);
        assertThat(facts).noneMatch(Precondition.RetainedPrivilege.class::isInstance);
        assertThat(findFailure(facts, state)).isNull();
        if (!retained.holdsIn(next)) {
          lossCount++;
          assertThat(findFailure(facts, next)).hasMessageContaining("another transaction");
        }
      }
      state = next;
    }
    assertThat(lossCount).isGreaterThan(50);
  }

  private static Throwable findFailure(List<Precondition> facts, CatalogState state) {
    return catchThrowable(() -> facts.forEach(fact -> fact.checkState(state)));
  }

  private static CatalogState createState() {
    List<Change> changes =
        new ArrayList<>(List.of(new Change.PutUser(User.createAdministrator("admin", ""), false)));
    for (long id = 1; id <= OWNER_ID; id++) {
      changes.add(new Change.PutUser(User.createRole("role_" + id, id), false));
    }
    TableLayout layout =
        TableLayout.of(
            List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, false)),
            TableLayout.Distribution.RANDOM,
            List.of());
    changes.add(
        new Change.CreateTable(
            TABLE_ID, "t", layout, ObjectProperties.of(ObjectIds.PUBLIC_SCHEMA, OWNER_ID)));
    return CatalogState.EMPTY.applyChanges(changes);
  }

  private static ObjectEdit chooseEdit(CatalogState state, Random random) {
    long roleId = random.nextLong(1, OWNER_ID);
    Acl.Grant grant =
        new Acl.Grant(
            roleId, state.findObject(TABLE_ID).orElseThrow().getOwnerId(), Privilege.INSERT, false);
    return switch (random.nextInt(5)) {
      case 0 -> new ObjectEdit.GrantRole(roleId + 1, roleId, false);
      case 1 -> new ObjectEdit.RevokeRole(roleId + 1, roleId, false);
      case 2 -> new ObjectEdit.SetOwner(ObjectIds.DATABASE, roleId + 1);
      case 3 ->
          new ObjectEdit.SetOwner(
              TABLE_ID, random.nextBoolean() ? roleId + 1 : ObjectIds.DATABASE_OWNER);
      default ->
          new ObjectEdit.EditAcl(TABLE_ID, new AclEdit(List.of(grant), random.nextBoolean(), true));
    };
  }
}
