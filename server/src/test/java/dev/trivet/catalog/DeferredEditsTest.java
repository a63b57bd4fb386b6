package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.table.CatalogHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Bug 3130. One entry of many changes equals one entry for each, which defers nothing. */
class DeferredEditsTest {
  private static final long TABLE_ID = 1;
  private static final long SCHEMA_ID = 2;
  private static final long FIRST_ROLE_ID = 1000;
  private static final int ROLE_COUNT = 6;
  private static final long OFFSET = CatalogHistory.MIN_ID_OFFSET;

  private final Random random = new Random(3130);
  private long lastLoadId = 10_000;

  @Test
  void entryOfManyChangesEqualsAnEntryForEach() {
    for (int run = 0; run < 150; run++) {
      CatalogState initial = createState();
      CatalogState expected = initial;
      List<Change> changes = new ArrayList<>();
      for (int step = 0; step < 150; step++) {
        Change change = generateChange(expected);
        changes.add(change);
        try {
          expected = expected.applyEntry(OFFSET, 1, List.of(change));
        } catch (TrivetException error) {
          assertThatThrownBy(() -> initial.applyEntry(OFFSET, 1, changes))
              .hasMessage(error.getMessage());
          changes.removeLast();
        }
      }

      CatalogState actual = initial.applyEntry(OFFSET, 1, changes);
      assertThat(actual.users()).isEqualTo(expected.users());
      assertThat(actual.database()).isEqualTo(expected.database());
      Table actualTable = actual.findRetainedTable(TABLE_ID).orElseThrow();
      Table expectedTable = expected.findRetainedTable(TABLE_ID).orElseThrow();
      assertThat(actualTable.properties()).isEqualTo(expectedTable.properties());
      assertThat(actualTable.loads()).isEqualTo(expectedTable.loads());
    }
  }

  private static CatalogState createState() {
    List<Change> changes = new ArrayList<>();
    changes.add(new Change.PutUser(User.createAdministrator("admin", ""), false));
    for (long id = FIRST_ROLE_ID; id < FIRST_ROLE_ID + ROLE_COUNT; id++) {
      changes.add(new Change.PutUser(User.createRole("role_" + id, id), false));
    }
    ObjectProperties properties = ObjectProperties.of(ObjectIds.NONE, FIRST_ROLE_ID);
    changes.add(
        createChange(new ObjectEdit.CreateSchema(new Schema(SCHEMA_ID, "app", properties, null))));
    changes.add(
        new Change.CreateTable(
            TABLE_ID, "events", EntryCostTest.LAYOUT, properties.withSchema(SCHEMA_ID)));
    return CatalogState.EMPTY.applyEntry(OFFSET, 1, List.of()).applyEntry(OFFSET, 1, changes);
  }

  private Change generateChange(CatalogState state) {
    long roleId = generateRoleId();
    long objectId =
        List.of(TABLE_ID, TABLE_ID, SCHEMA_ID, ObjectIds.DATABASE).get(random.nextInt(4));
    return switch (random.nextInt(40)) {
      case 0, 1 -> new Change.DropUser("role_" + roleId);
      case 2, 3 ->
          new Change.PutUser(User.createRole("role_" + roleId, roleId), random.nextInt(4) == 0);
      case 4 -> createChange(new ObjectEdit.SetOwner(objectId, roleId));
      case 5 ->
          createChange(
              new ObjectEdit.RevokeAll(roleId, List.of(TABLE_ID, SCHEMA_ID, ObjectIds.DATABASE)));
      case 6 ->
          createChange(
              new ObjectEdit.SetComment(random.nextBoolean() ? objectId : roleId, null, "note"));
      case 7, 8 -> EntryCostTest.createLoads(++lastLoadId, 1);
      case 9, 10 -> new Change.SkipLoad("label");
      case 11 -> new Change.RenameTable(TABLE_ID, SCHEMA_ID, "events_" + roleId);
      case 12, 13, 14, 15, 16 ->
          createChange(new ObjectEdit.GrantRole(roleId, generateRoleId(), random.nextBoolean()));
      case 17, 18, 19 ->
          createChange(new ObjectEdit.RevokeRole(roleId, generateRoleId(), random.nextBoolean()));
      default -> generateAclChange(state.findObject(objectId).orElseThrow());
    };
  }

  private Change generateAclChange(CatalogObject object) {
    List<Acl.Grant> grants =
        Stream.generate(
                () ->
                    new Acl.Grant(
                        generateRoleId(),
                        random.nextInt(3) == 0 ? object.getOwnerId() : generateRoleId(),
                        random.nextInt(4) == 0 ? Privilege.INSERT : Privilege.SELECT,
                        random.nextInt(3) > 0))
            .limit(random.nextInt(1, 3))
            .toList();
    AclEdit edit = new AclEdit(grants, random.nextInt(3) == 0, random.nextInt(3) == 0);
    return createChange(new ObjectEdit.EditAcl(object.id(), edit));
  }

  private long generateRoleId() {
    return FIRST_ROLE_ID + random.nextInt(ROLE_COUNT);
  }

  private static Change createChange(ObjectEdit edit) {
    return new Change.EditObjects(List.of(edit));
  }
}
