package dev.trivet.session;

import dev.trivet.catalog.Catalog;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.query.QueryRunner;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeAddress;
import dev.trivet.reuse.ResultCache;
import java.util.List;

/** The parts of a coordinator that sessions use. */
public record Services(
    Catalog catalog,
    Transactions transactions,
    QueryRunner queryRunner,
    ResultCache resultCache,
    Membership membership,
    LoginGuard loginGuard,
    Transport transport,
    List<NodeAddress> coordinators) {
  /** Returns this coordinator's identifier number {@code sequence}, which no other one assigns. */
  long createUniqueId(long sequence) {
    return sequence * coordinators.size() + getSortedIds().indexOf(transport.getNodeId());
  }

  /** Returns the coordinator whose {@link #createUniqueId} can return {@code id}. */
  public String findOwnerId(long id) {
    return getSortedIds().get(Math.floorMod(id, coordinators.size()));
  }

  private List<String> getSortedIds() {
    return coordinators.stream().map(NodeAddress::nodeId).sorted().toList();
  }
}
