package dev.trivet.knownbugs;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.User;
import dev.trivet.storage.table.CatalogHistory;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An entry's allocations stand for its time, which depends on the host. */
class RevocationCostTest {
  private static final long MEMBER_ID = 1000;

  @Test
  void revocationOfMembershipsTakesLinearTime() {
    long _ = measureRevocationBytes(10);
    long smallBytes = measureRevocationBytes(100);
    long largeBytes = measureRevocationBytes(1000);

    ExpectedFailure.assertBugShows(
        3130, "less than", () -> assertThat(largeBytes).isLessThan(20 * smallBytes));
  }

  private static long measureRevocationBytes(int roleCount) {
    List<Change> creations = new ArrayList<>();
    creations.add(new Change.PutUser(User.createAdministrator("admin", ""), false));
    creations.add(new Change.PutUser(User.createRole("member", MEMBER_ID), false));
    List<ObjectEdit> revocations = new ArrayList<>();
    for (long roleId = MEMBER_ID + 1; roleId <= MEMBER_ID + roleCount; roleId++) {
      creations.add(new Change.PutUser(User.createRole("role_" + roleId, roleId), false));
      creations.add(
          new Change.EditObjects(List.of(new ObjectEdit.GrantRole(roleId, MEMBER_ID, false))));
      revocations.add(new ObjectEdit.RevokeRole(roleId, MEMBER_ID, false));
    }
    CatalogState state = CatalogState.EMPTY.applyEntry(CatalogHistory.MIN_ID_OFFSET, creations);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    CatalogState _ =
        state.applyEntry(
            CatalogHistory.MIN_ID_OFFSET, List.of(new Change.EditObjects(revocations)));
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
