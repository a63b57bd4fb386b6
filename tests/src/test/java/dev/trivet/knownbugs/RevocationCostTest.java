package dev.trivet.knownbugs;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.trivet.catalog.Acl;
import dev.trivet.catalog.AclEdit;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.User;
import dev.trivet.storage.table.CatalogHistory;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An entry's allocations stand for its time, which depends on the host. */
class RevocationCostTest {
  private static final long SCHEMA_ID = 1000;
  private static final long OWNER_ID = ObjectIds.DATABASE_OWNER;

  @Test
  void separateCascadingRevocationsTakeLinearTime() {
    long _ = measureRevocationBytes(10);
    long smallBytes = measureRevocationBytes(100);
    long largeBytes = measureRevocationBytes(1000);

    ExpectedFailure.assertBugShows(
        3130, "less than", () -> assertThat(largeBytes).isLessThan(20 * smallBytes));
  }

  private static long measureRevocationBytes(int roleCount) {
    List<Change> creations = new ArrayList<>();
    creations.add(new Change.PutUser(User.createAdministrator("admin", ""), false));
    Schema schema =
        new Schema(SCHEMA_ID, "app", ObjectProperties.of(ObjectIds.NONE, OWNER_ID), null);
    List<ObjectEdit> grants = new ArrayList<>(List.of(new ObjectEdit.CreateSchema(schema)));
    List<ObjectEdit> revocations = new ArrayList<>();
    for (long roleId = SCHEMA_ID + 1; roleId <= SCHEMA_ID + roleCount; roleId++) {
      creations.add(new Change.PutUser(User.createRole("role_" + roleId, roleId), false));
      grants.add(createEdit(new Acl.Grant(roleId, OWNER_ID, Privilege.USAGE, true), false));
      grants.add(
          createEdit(new Acl.Grant(ObjectIds.PUBLIC_ROLE, roleId, Privilege.USAGE, false), false));
      revocations.add(createEdit(new Acl.Grant(roleId, OWNER_ID, Privilege.USAGE, false), true));
    }
    creations.add(new Change.EditObjects(grants));
    CatalogState state = CatalogState.EMPTY.applyEntry(CatalogHistory.MIN_ID_OFFSET, creations);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    CatalogState _ =
        state.applyEntry(
            CatalogHistory.MIN_ID_OFFSET, List.of(new Change.EditObjects(revocations)));
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static ObjectEdit createEdit(Acl.Grant grant, boolean isRevocation) {
    return new ObjectEdit.EditAcl(
        SCHEMA_ID, new AclEdit(List.of(grant), isRevocation, isRevocation));
  }
}
