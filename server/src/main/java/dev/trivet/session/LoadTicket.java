package dev.trivet.session;

import dev.trivet.io.network.Credential;
import dev.trivet.node.NodeAddress;
import dev.trivet.plan.Expression;
import dev.trivet.storage.write.LoadTarget;
import java.util.List;
import java.util.Map;

/**
 * What a client needs to write one load straight to the workers. The token allows nothing else.
 *
 * @param defaults by column index
 * @param maxStagedBytes of all workers together; a load that would stage more is sealed in parts
 */
public record LoadTicket(
    LoadTarget target,
    List<NodeAddress> workers,
    Credential token,
    Map<Integer, Expression> defaults,
    long maxStagedBytes) {}
