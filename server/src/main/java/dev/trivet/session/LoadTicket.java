package dev.trivet.session;

import dev.trivet.io.network.Credential;
import dev.trivet.node.NodeAddress;
import dev.trivet.storage.write.LoadTarget;
import java.util.List;

/** What a client needs to write one load straight to the workers. The token allows nothing else. */
public record LoadTicket(LoadTarget target, List<NodeAddress> workers, Credential token) {}
