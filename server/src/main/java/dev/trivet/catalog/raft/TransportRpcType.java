package dev.trivet.catalog.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Ratis instantiates this class by name to obtain a {@link RaftRpc}. */
public final class TransportRpcType implements RpcType {
  static final String RPC_PARAMETER = "trivet.rpc";

  @Override
  public String name() {
    return TransportRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(RPC_PARAMETER, RaftRpc.class);
  }
}
