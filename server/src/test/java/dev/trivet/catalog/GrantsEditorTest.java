package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bug 3590: the working copies of one entry have a small bound, because each session has its own.
 */
class GrantsEditorTest {
  private static final long OWNER_ID = ObjectIds.DATABASE_OWNER;
  private static final int TABLE_COUNT = 300;
  private static final int GRANTS_PER_TABLE = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workingCopiesHaveAtMost100000Grants(boolean areGrantsStored) {
    AclEdit largeEdit = createEdit(GRANTS_PER_TABLE);
    ObjectProperties properties = ObjectProperties.of(ObjectIds.PUBLIC_SCHEMA, OWNER_ID);
    CatalogState state =
        CatalogState.EMPTY.applyEntry(
            CatalogHistory.MIN_ID_OFFSET,
            LongStream.rangeClosed(1, TABLE_COUNT)
                .mapToObj(
                    id -> new Change.CreateTable(id, "t" + id, EntryCostTest.LAYOUT, properties))
                .toList());
    EntryCost cost = new EntryCost(Long.MAX_VALUE);
    GrantsEditor editor = new GrantsEditor(new ObjectEditor(state, cost), cost);

    int copyCount = 0;
    for (Table emptyTable : state.tables().values()) {
      CatalogObject table =
          areGrantsStored
              ? emptyTable.withProperties(properties.withAcl(new Acl(largeEdit.grants())))
              : emptyTable;
      assertThat(editor.tryDeferEdit(table, createEdit(1))).as("the first edit").isFalse();
      copyCount += editor.tryDeferEdit(table, areGrantsStored ? createEdit(1) : largeEdit) ? 1 : 0;
    }
    assertThat(copyCount * GRANTS_PER_TABLE).isBetween(90_000, 100_000);
  }

  private static AclEdit createEdit(int grantCount) {
    List<Acl.Grant> grants =
        LongStream.range(0, grantCount)
            .mapToObj(index -> new Acl.Grant(100_000 + index, OWNER_ID, Privilege.SELECT, true))
            .toList();
    return new AclEdit(grants, false, false);
  }
}
